"""Fetches catalogs from the placers for clients that cannot reach one. Performs no I/O."""

from ridethrough.model.encoding import compute_digest
from ridethrough.model.epoch import Epoch
from ridethrough.transport.messages import CatalogReply, CatalogRequest
from ridethrough.transport.node import Link
from ridethrough.transport.pool import LinkPool


class CatalogProxy:
    """Serves only the current epoch's catalogs. A client repeats its request, and each repeat tries the next placer."""

    def __init__(self, placer_links: LinkPool) -> None:
        self._placer_links = placer_links
        self._replies: dict[bytes, CatalogReply | None] = {}  # by digest; None until it is fetched
        self._requested_digests: dict[Link, bytes] = {}
        self._request_count = 0

    def set_epoch(self, epoch: Epoch) -> None:
        self._replies = {item.catalog_digest: self._replies.get(item.catalog_digest) for item in epoch.deployments}

    def handle_request(self, link: Link, request: CatalogRequest) -> None:
        if (reply := self._replies.get(request.digest)) is not None:
            link.send(reply)
        elif self._forward_request(request):
            self._requested_digests[link] = request.digest

    def handle_reply(self, reply: CatalogReply) -> None:
        if (digest := compute_digest(reply.blob)) in self._replies:
            self._replies[digest] = reply
            for link in [link for link, requested in self._requested_digests.items() if requested == digest]:
                del self._requested_digests[link]
                link.send(reply)

    def handle_close(self, link: Link) -> None:
        self._requested_digests.pop(link, None)

    def _forward_request(self, request: CatalogRequest) -> bool:
        if request.digest not in self._replies or not (placer_links := list(self._placer_links.list_links())):
            return False
        self._request_count += 1
        placer_links[self._request_count % len(placer_links)].send(request)
        return True
