"""An HTTP server that gives a local S3 server or Vault the behavior of another deployment."""

import contextlib
import dataclasses
import http.client
import http.server
import threading
import urllib.parse
from typing import Callable

from support.cluster import TIMEOUT_SECONDS
from support.s3 import BUCKET, SERVER_ADDRESS


@dataclasses.dataclass
class Request:
    method: str
    target: str
    headers: dict[str, str]
    body: bytes

    def get_key(self) -> str:
        return urllib.parse.urlsplit(self.target).path.removeprefix(f"/{BUCKET}/")

    def get_query(self) -> dict[str, str]:
        return dict(urllib.parse.parse_qsl(urllib.parse.urlsplit(self.target).query, True))


@dataclasses.dataclass
class Reply:
    status: int
    body: bytes = b""
    headers: dict[str, str] = dataclasses.field(default_factory=dict)


def make_s3_error(status: int, code: str) -> Reply:
    return Reply(status, f"<Error><Code>{code}</Code><Message>{code}</Message></Error>".encode())


def forward_to_s3(request: Request) -> Reply:
    """Keeps the Host header, so the signature stays valid."""
    with contextlib.closing(
            http.client.HTTPConnection(*SERVER_ADDRESS, timeout=TIMEOUT_SECONDS)) as connection:
        connection.request(request.method, request.target, request.body, {
            name: value for name, value in request.headers.items() if name.lower() != "expect"})
        response = connection.getresponse()
        return Reply(response.status, response.read(), {
            name: value for name, value in response.getheaders()
            if name.lower() not in ("transfer-encoding", "connection")})


def start_http_server(stack: contextlib.ExitStack,
                      handle_request: Callable[[Request], Reply]) -> str:
    """Returns its URL. `handle_request` runs on one thread for each connection."""
    class Handler(http.server.BaseHTTPRequestHandler):
        protocol_version = "HTTP/1.1"
        disable_nagle_algorithm = True

        def serve_request(self) -> None:
            body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
            reply = handle_request(Request(self.command, self.path, dict(self.headers), body))
            self.send_response_only(reply.status)
            if self.command != "HEAD":
                reply.headers["Content-Length"] = str(len(reply.body))
            for name, value in reply.headers.items():
                self.send_header(name, value)
            self.end_headers()
            self.wfile.write(reply.body)

        do_GET = do_HEAD = do_PUT = do_POST = do_DELETE = serve_request

    class Server(http.server.ThreadingHTTPServer):
        request_queue_size = 128

    server = stack.enter_context(Server(("127.0.0.1", 0), Handler))
    threading.Thread(target=server.serve_forever, daemon=True).start()
    stack.callback(server.shutdown)
    return f"http://127.0.0.1:{server.server_port}"
