"""A proxy for the local S3 server that injects one fault at a time."""

import contextlib
import dataclasses
import random
import re
import threading
from collections import Counter
from typing import Optional

from known_issues.http_proxy import Reply, Request, forward_to_s3, make_s3_error, start_http_server
from support.cluster import TIMEOUT_SECONDS

LISTING_FAULTS = ("empty_listing", "truncated_listing", "sparse_listing", "stale_listing")
REQUEST_FAULTS = ("refused_request", "lost_reply", "delayed_request")
LINEAGE_PREFIX = "site/lineages/"
LISTING_ENTRY = re.compile(rb"<(Version|DeleteMarker|Contents|CommonPrefixes)>.*?</\1>")


@dataclasses.dataclass
class Fault:
    """Skips `skip_count` matching requests, and then affects `request_count` of them."""
    kind: str
    skip_count: int
    request_count: int
    seed: int
    listing_prefix: str = ""  # A listing fault matches only the listings below it.


def draw_fault(generator: random.Random) -> Fault:
    if generator.random() < 0.65:
        return Fault(generator.choice(LISTING_FAULTS), generator.choice((0, 0, 1, 2, 3, 5)),
                     generator.choice((1, 1, 2, 3, 8)), generator.getrandbits(32),
                     generator.choice(("", LINEAGE_PREFIX, LINEAGE_PREFIX)))
    return Fault(generator.choice(REQUEST_FAULTS), generator.randrange(16),
                 generator.choice((1, 6, 100)), generator.getrandbits(32))


class S3FaultProxy:
    def __init__(self, stack: contextlib.ExitStack) -> None:
        self.lock = threading.Lock()
        self.fault: Optional[Fault] = None
        self.is_fault_cleared = threading.Event()
        self.listings: dict[str, list[bytes]] = {}  # The distinct replies to each request target.
        self.fault_counts: Counter[str] = Counter()
        self.url = start_http_server(stack, self.handle_request)
        stack.callback(self.set_fault, None)

    def set_fault(self, fault: Optional[Fault]) -> None:
        """Releases the requests that the previous fault has delayed."""
        with self.lock:
            self.is_fault_cleared.set()
            self.fault, self.is_fault_cleared = fault, threading.Event()

    def consume_fault(self, prefix: Optional[str]) -> Optional[Fault]:
        fault = self.fault
        if fault is None or fault.request_count == 0 or (
                fault.kind in LISTING_FAULTS
                and (prefix is None or not prefix.startswith(fault.listing_prefix))):
            return None
        if fault.skip_count > 0:
            fault.skip_count -= 1
            return None
        fault.request_count -= 1
        self.fault_counts[fault.kind] += 1
        return fault

    def handle_request(self, request: Request) -> Reply:
        prefix = request.get_query().get("prefix")  # Only a listing has one.
        with self.lock:
            fault, is_fault_cleared = self.consume_fault(prefix), self.is_fault_cleared
        kind = fault.kind if fault else None
        if kind == "refused_request":
            return make_s3_error(503, "ServiceUnavailable")
        if kind == "delayed_request":
            is_fault_cleared.wait(TIMEOUT_SECONDS)
        reply = forward_to_s3(request)
        if kind == "lost_reply":
            return make_s3_error(500, "InternalError")
        if prefix is not None and reply.status == 200:
            with self.lock:
                listings = self.listings.setdefault(request.target, [])
                if reply.body not in listings:
                    listings.append(reply.body)
                if fault and kind in LISTING_FAULTS:
                    reply.body = alter_listing(fault, reply.body, listings)
        return reply


def alter_listing(fault: Fault, body: bytes, listings: list[bytes]) -> bytes:
    """A repeated request gets the same result, as from a cache."""
    generator = random.Random(fault.seed)
    if fault.kind == "stale_listing":
        return listings[max(0, len(listings) - generator.randint(2, 5))]
    entry_count = len(LISTING_ENTRY.findall(body))
    kept_indexes = {
        "empty_listing": [],
        "truncated_listing": list(range(int(generator.random() * entry_count))),
        "sparse_listing": [index for index in range(entry_count) if generator.random() < 0.7],
    }[fault.kind]
    indexes = iter(range(entry_count))
    return LISTING_ENTRY.sub(lambda match: match[0] if next(indexes) in kept_indexes else b"", body)
