// What the user has selected. It is the URL's query, so that it survives a reload and a link to another placer.

import { createButton, getElement, renderChildren } from "./dom.js";

export const NO_DETAILS = { source: null, cluster: null, epoch: null, window: null };

export const getSelected = (name) => new URLSearchParams(location.search).get(name);

/** An empty value removes its parameter. */
export function updateSelection(changes) {
  const url = new URL(location);
  for (const [name, value] of Object.entries(changes)) {
    if (value) url.searchParams.set(name, value);
    else url.searchParams.delete(name);
  }
  history.replaceState(null, "", url);
  dispatchEvent(new Event("selection"));
}

/** `kind` is a key of NO_DETAILS. */
export const createDetailsButton = (className, kind, name, ...children) =>
  createButton(className, { ...NO_DETAILS, [kind]: name }, ...(children.length ? children : [name]));

/** Returns the value of parameter `name` if it is a key of the Map `labels`, or else the first key. */
export function getChoice(name, labels) {
  return labels.has(getSelected(name)) ? getSelected(name) : labels.keys().next().value;
}

/** Fills the select element whose id is the parameter's `name`. */
export function renderChoice(name, labels, value = getChoice(name, labels)) {
  const options = [...labels].map(([key, label]) => new Option(label, key));
  renderChildren(name, options);
  if (getElement(name).value !== value) getElement(name).value = value;
  return value;
}
