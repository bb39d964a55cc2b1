"""Reads the exporter of a TLS cluster."""

from support.tls import TlsCluster


def scrape_metrics(secure: TlsCluster) -> str:
    with secure.connect_tls("metrics", secure.tls_directory / "admin") as connection:
        connection.sendall(b"GET /metrics HTTP/1.1\r\n\r\n")
        response = b"".join(iter(lambda: connection.recv(65536), b""))
    return response.decode().split("\r\n\r\n", 1)[1]
