#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <list>

#include "posix/files.h"
#include "tls/certificate_authority.h"
#include "tls/secure_runtime.h"

namespace steadydisk::tls {
namespace {

using testing::HasSubstr;
namespace fs = std::filesystem;

struct Endpoint {
  explicit Endpoint(std::unique_ptr<Connection> opened) : connection(std::move(opened)) {
    connection->start({.on_data =
                           [this](std::span<const std::byte> bytes) {
                             EXPECT_FALSE(is_paused);
                             received.append(reinterpret_cast<const char*>(bytes.data()),
                                             bytes.size());
                             on_data();
                           },
                       .on_close = [this](const Error& cause) { error = cause.message; },
                       .on_drain = [this] { ++drain_count; }});
  }

  void send_text(const std::string& text) const {
    connection->send(std::as_bytes(std::span(text)));
  }
  void set_paused(bool value) { connection->set_receiving_paused(is_paused = value); }

  std::unique_ptr<Connection> connection;
  Callback<> on_data = [] {};
  std::string received;
  std::string error;
  int drain_count = 0;
  bool is_paused = false;
};

// Its one connection stays unconnected until the test calls handlers.on_connect.
struct PendingNetwork final : Network {
  struct PendingConnection final : Connection {
    explicit PendingConnection(PendingNetwork& owner) : network(owner) {}
    void start(Handlers handlers) override { network.handlers = std::move(handlers); }
    void send(std::span<const std::byte> bytes) override { network.sent_bytes += bytes.size(); }
    void send(Buffer buffer) override { send(buffer.get_bytes()); }
    size_t get_queued_bytes() const override { return 0; }
    void set_receiving_paused(bool /*is_paused*/) override {}
    bool is_closed_by_peer() const override { return false; }

    PendingNetwork& network;
  };

  std::unique_ptr<Connection> connect(const std::string& /*address*/) override {
    return std::make_unique<PendingConnection>(*this);
  }
  Result<std::unique_ptr<Listener>> listen(
      const std::string& /*address*/,
      Callback<std::unique_ptr<Connection>> /*on_accept*/) override {
    return nullptr;
  }

  Connection::Handlers handlers;
  size_t sent_bytes = 0;
};

class TlsTest : public testing::Test {
 protected:
  void SetUp() override {
    std::string name = testing::TempDir() + "tls_test.XXXXXX";
    directory = mkdtemp(name.data());
    ASSERT_TRUE(create_authority(directory / "ca"));
    start_server(PeerRole::kNode, "127.0.0.1");
    client_runtime.emplace(*loop, issue_and_load(PeerRole::kGateway, "client"));
  }
  void TearDown() override { fs::remove_all(directory); }

  Credential::Pointer issue_and_load(PeerRole role, const std::string& name,
                                     const std::string& address = "127.0.0.1") {
    fs::remove_all(directory / name);
    EXPECT_TRUE(issue_credential(directory / "ca", {role, name, {address}}, directory / name));
    return Credential::load_directory(directory / name).value();
  }

  void start_server(PeerRole role, const std::string& certified_address) {
    listener.reset();
    server_runtime.emplace(*loop, issue_and_load(role, "server", certified_address),
                           std::vector{PeerRole::kGateway});
    listener = server_runtime->get_runtime()
                   .network
                   .listen("127.0.0.1:0",
                           [this](auto connection) { servers.emplace_back(std::move(connection)); })
                   .value();
  }

  Endpoint& connect_client() {
    return clients.emplace_back(
        client_runtime->get_runtime().network.connect(listener->get_address()));
  }

  void run_until(const std::function<bool()>& predicate) {
    const Instant deadline = loop->get_time() + 120s;
    Timer timer(*loop);
    while (!predicate()) {
      if (loop->get_time() > deadline) {
        throw std::runtime_error("run_until timed out");
      }
      timer.start(1ms, [this] { loop->stop(); });
      loop->run();
    }
  }

  std::string wait_for_error(Endpoint& endpoint) {
    run_until([&] { return !endpoint.error.empty(); });
    return endpoint.error;
  }

  fs::path directory;
  std::unique_ptr<UringEventLoop> loop = UringEventLoop::create().value();
  std::optional<SecureRuntime> server_runtime;
  std::optional<SecureRuntime> client_runtime;
  std::unique_ptr<Listener> listener;
  std::list<Endpoint> servers;
  std::list<Endpoint> clients;
};

TEST_F(TlsTest, CarriesSendsOfEverySizeThroughPauses) {
  Endpoint& client = connect_client();
  Random random(1);
  std::string expected;
  for (int index = 0; index < 400; ++index) {
    std::string text(random.draw_below(index % 4 == 0 ? 200'000 : 300), '\0');
    std::ranges::generate(text, [&] { return static_cast<char>(random.draw_bits()); });
    expected += text;
    index % 3 == 0 ? client.send_text(text)
                   : client.connection->send(Buffer::copy_from(std::as_bytes(std::span(text))));
  }
  EXPECT_EQ(client.connection->get_queued_bytes(), expected.size());
  run_until([&] { return !servers.empty(); });
  Endpoint& server = servers.front();
  EXPECT_EQ(server.connection->get_peer_identity()->format_identity(), "gateway 'client'");
  server.on_data = [&] { server.set_paused(random.draw_chance(0.2)); };
  run_until([&] {
    server.set_paused(false);
    return server.received.size() >= expected.size() && client.drain_count > 0;
  });
  EXPECT_TRUE(server.received == expected);
  EXPECT_EQ(client.connection->get_queued_bytes(), 0);
}

TEST_F(TlsTest, DeliversEverythingBeforeAClose) {
  Endpoint& client = connect_client();
  client.send_text("last words");
  run_until([&] { return client.drain_count > 0; });
  client.connection.reset();
  run_until([&] { return !servers.empty(); });
  wait_for_error(servers.front());
  EXPECT_EQ(servers.front().received, "last words");
}

TEST_F(TlsTest, HandlerMayDestroyItsConnection) {
  Endpoint& client = connect_client();
  run_until([&] { return !servers.empty(); });
  servers.front().on_data = [&] { servers.front().connection.reset(); };
  client.send_text(std::string(100'000, 'x'));
  wait_for_error(client);
  EXPECT_LE(servers.front().received.size(), 16384);
}

TEST_F(TlsTest, CompletesManyHandshakesWhileOthersAreAbandoned) {
  constexpr size_t kClientCount = 200;
  for (size_t index = 0; index < kClientCount; ++index) {
    connect_client().send_text("x");
    connect_client().connection.reset();
  }
  run_until([&] { return std::ranges::count(servers, "x", &Endpoint::received) == kClientCount; });
  EXPECT_EQ(servers.size(), kClientCount);
}

TEST_F(TlsTest, ClientStartsItsHandshakeOnlyOnceConnected) {
  PendingNetwork transport;
  TlsNetwork network(*loop, transport, issue_and_load(PeerRole::kGateway, "pending"), {});
  const Endpoint client(network.connect(listener->get_address()));
  connect_client();  // A whole handshake takes longer than the first step would.
  run_until([&] { return !servers.empty(); });
  ASSERT_EQ(transport.sent_bytes, 0);
  transport.handlers.on_connect();
  run_until([&] { return transport.sent_bytes > 0; });
}

TEST_F(TlsTest, ClientRefusesAServerOfAnotherRoleOrAddress) {
  start_server(PeerRole::kGateway, "127.0.0.1");
  EXPECT_THAT(wait_for_error(connect_client()), HasSubstr("role gateway is not permitted"));
  start_server(PeerRole::kNode, "127.0.0.2");
  EXPECT_THAT(wait_for_error(connect_client()), HasSubstr("IP address mismatch"));
  start_server(PeerRole::kNode, "127.0.0.1");
  Network& network = client_runtime->get_runtime().network;
  EXPECT_THAT(
      wait_for_error(clients.emplace_back(network.connect_to_manager(listener->get_address()))),
      HasSubstr("role node is not permitted"));
  EXPECT_TRUE(servers.empty());
}

TEST_F(TlsTest, RevocationClosesAnOpenConnectionAndRefusesNewOnes) {
  Endpoint& client = connect_client();
  run_until([&] { return !servers.empty(); });
  ASSERT_TRUE(revoke_certificates(directory / "ca", PeerRole::kGateway, "client"));
  ASSERT_TRUE(replace_file(directory / "server" / kRevocationFile,
                           *read_file(directory / "ca" / kRevocationFile)));
  wait_for_error(client);
  EXPECT_THAT(servers.front().error, HasSubstr("revoked"));
  EXPECT_THAT(wait_for_error(connect_client()), HasSubstr("certificate revoked"));
}

TEST_F(TlsTest, SerialNumberAsOpensslPrintsItIsRevoked) {
  const PeerIdentity client = inspect_credential(directory / "client").value().identity;
  ASSERT_TRUE(replace_file(directory / "ca" / kRevocationFile, "serial=" + client.serial_number));
  EXPECT_THAT(list_revoked_serial_numbers(directory / "ca").value(),
              testing::ElementsAre(client.serial_number));
  ASSERT_TRUE(copy_revocations(directory / "ca", directory / "server"));
  EXPECT_TRUE(Credential::load_directory(directory / "server").value()->is_revoked(client));
}

TEST_F(TlsTest, RefusesAnUnusableDirectory) {
  const auto get_error = [&] {
    return Credential::load_directory(directory / "client").error().message;
  };
  fs::remove(directory / "client" / kRevocationFile);
  EXPECT_THAT(get_error(), HasSubstr(kRevocationFile));
  fs::copy(directory / "server" / kRevocationFile, directory / "client");
  fs::permissions(directory / "client" / kKeyFile, fs::perms::others_read, fs::perm_options::add);
  EXPECT_THAT(get_error(), HasSubstr("chmod 600"));
  fs::copy(directory / "server" / kKeyFile, directory / "client",
           fs::copy_options::overwrite_existing);
  EXPECT_THAT(get_error(), HasSubstr("private key mismatch"));
  issue_and_load(PeerRole::kGateway, "client");
  fs::copy(directory / "ca" / kEtcdDirectory / kAuthorityFile, directory / "client",
           fs::copy_options::overwrite_existing);
  EXPECT_THAT(get_error(), HasSubstr("unable to get local issuer"));
}

}  // namespace
}  // namespace steadydisk::tls
