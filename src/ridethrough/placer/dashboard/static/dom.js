// Element construction and updates. Strings enter the page only as text nodes or attribute values.

const FOCUS_STEPS = { ArrowLeft: -1, ArrowUp: -1, ArrowRight: 1, ArrowDown: 1 };

export const getElement = (id) => document.getElementById(id);

export function createElement(tag, className, ...children) {
  const element = document.createElement(tag);
  if (className) element.className = className;
  element.append(...children);
  return element;
}

/** Identifies a button across updates. */
const getKey = (node) => node.dataset?.key ?? node.dataset?.select;

export const createBadge = (severity, text) => createElement("span", `badge ${severity}`, text);
export const createNote = (...children) => createElement("span", "note", ...children);
export const createNotedText = (text, note) => createElement("span", "", text, " ", createNote(note));

/** A click applies `changes` to the selection. They also identify the button, unless it gets a `data-key`. */
export function createButton(className, changes, ...children) {
  const button = createElement("button", className, ...children);
  button.dataset.select = JSON.stringify(changes);
  return button;
}

/** Each of `columns` is `[heading, className, getCell]`. */
export function createTable(rows, columns) {
  const headings = columns.map(([heading, className]) => createElement("th", className, heading));
  const createRow = (row) =>
    createElement("tr", "", ...columns.map(([, className, getCell]) => createElement("td", className, getCell(row))));
  const head = createElement("thead", "", createElement("tr", "", ...headings));
  return createElement("table", "", head, createElement("tbody", "", ...rows.map(createRow)));
}

function patchNode(node, model) {
  if (node.nodeName !== model.nodeName || getKey(node) !== getKey(model)) {
    node.replaceWith(model);
  } else if (node.nodeType === Node.TEXT_NODE) {
    if (node.data !== model.data) node.data = model.data;
  } else if (!node.isEqualNode(model)) {
    for (const name of node.getAttributeNames()) if (!model.hasAttribute(name)) node.removeAttribute(name);
    for (const { name, value } of model.attributes) {
      if (name === "style")
        node.style.cssText = value; // The security policy forbids setting the attribute.
      else node.setAttribute(name, value);
    }
    patchChildren(node, model);
  }
}

function patchChildren(parent, model) {
  const [nodes, models] = [[...parent.childNodes], [...model.childNodes]];
  for (const [index, child] of models.entries()) {
    if (index < nodes.length) patchNode(nodes[index], child);
    else parent.append(child);
  }
  for (const node of nodes.slice(models.length)) node.remove();
}

/** Makes `children` the content of element `id`. Unchanged nodes stay, and with them focus, clicks and selected text. */
export function renderChildren(id, children) {
  const container = getElement(id);
  const model = createElement("div", "", ...children);
  if (container.classList.contains("arrow-keys")) {
    for (const [index, button] of model.querySelectorAll("button").entries()) button.tabIndex = index ? -1 : 0;
  }
  const focused = container.contains(document.activeElement) ? document.activeElement : null;
  patchChildren(container, model);
  if (focused && !focused.isConnected) {
    const buttons = [...container.querySelectorAll("button, a")];
    const successor = buttons.find((button) => getKey(button) === getKey(focused)) ?? buttons[0];
    successor?.focus({ preventScroll: true });
  }
}

export function renderTable(id, rows, columns, emptyText, note = "") {
  renderChildren(`${id}-note`, [note]);
  renderChildren(id, [rows.length ? createTable(rows, columns) : createElement("p", "empty", emptyText)]);
}

/** A long list of buttons is one tab stop, within which the arrow keys move the focus. */
export function moveFocus(event) {
  const buttons = [...(event.target.closest(".arrow-keys")?.querySelectorAll("button") ?? [])];
  if (!buttons.length || !FOCUS_STEPS[event.key]) return;
  event.preventDefault();
  buttons[buttons.indexOf(event.target) + FOCUS_STEPS[event.key]]?.focus();
}
