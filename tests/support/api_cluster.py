"""A TLS cluster with an API daemon."""

import contextlib
import json
from typing import Any

from support.api import ApiClient
from support.cluster import Cluster, run_steadydisk
from support.tls import TlsCluster


class ApiCluster(TlsCluster):
    def __init__(self, stack: contextlib.ExitStack, cluster: Cluster, *options: object,
                 **keywords: Any) -> None:
        super().__init__(stack, cluster, *options, **keywords)
        self.api_credential = self.issue_credential("api", "api")
        self.start_listener("api", "--listen", "api", "--tls-directory", self.api_credential)

    def connect_client(self, role: str, name: str) -> ApiClient:
        client = ApiClient(self.addresses["api"], self.issue_credential(role, name))
        self.stack.callback(client.channel.close)
        return client

    def add_tenant(self, name: str, *quota_options: object) -> ApiClient:
        """Returns a client with the tenant's credential."""
        self.cluster.run_command("tenant", "set", name, *quota_options)
        return self.connect_client("provisioner", name)

    def make_command_runner(self, role: str, name: str) -> Any:
        """Returns a function that runs a command with such a credential, and returns its JSON."""
        config = self.write_client_config(self.issue_credential(role, name))
        return lambda *arguments: json.loads(
            run_steadydisk("--config", config, "--json", *arguments, check=False).stdout)
