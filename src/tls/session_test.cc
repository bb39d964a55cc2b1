#include "tls/session.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "tls/certificate_authority.h"

namespace steadydisk::tls {
namespace {

namespace fs = std::filesystem;

// A server Session, and a client that has only OpenSSL's own ciphers, as release 1 does.
class SessionTest : public testing::TestWithParam<const char*> {
 protected:
  void SetUp() override {
    std::string name = testing::TempDir() + "session_test.XXXXXX";
    directory = mkdtemp(name.data());
    const fs::path node_directory = directory / "node";
    ASSERT_TRUE(create_authority(directory / "ca"));
    ASSERT_TRUE(issue_credential(directory / "ca", {PeerRole::kNode, "node", {"127.0.0.1"}},
                                 node_directory));
    server.emplace(Credential::load_directory(node_directory).value(), std::vector{PeerRole::kNode},
                   "");

    const Owner<SSL_CTX, SSL_CTX_free> context(SSL_CTX_new(TLS_method()));
    SSL_CTX_use_certificate_chain_file(context.get(), (node_directory / kCertificateFile).c_str());
    SSL_CTX_use_PrivateKey_file(context.get(), (node_directory / kKeyFile).c_str(),
                                SSL_FILETYPE_PEM);
    SSL_CTX_set_ciphersuites(context.get(), GetParam());
    client.reset(SSL_new(context.get()));
    SSL_set_bio(client.get(), BIO_new(BIO_s_mem()), BIO_new(BIO_s_mem()));
    server->set_output([this](std::span<const std::byte> bytes) {
      BIO_write(SSL_get_rbio(client.get()), bytes.data(), bytes.size());
    });
    for (const bool expects_completion : {false, true}) {
      SSL_connect(client.get());
      const std::vector<std::byte> bytes = take_client_output();
      std::span<const std::byte> input = bytes;
      ASSERT_EQ(server->advance_handshake(input).value(), expects_completion);
    }
  }
  void TearDown() override { fs::remove_all(directory); }

  std::vector<std::byte> take_client_output() const {
    std::vector<std::byte> bytes(BIO_ctrl_pending(SSL_get_wbio(client.get())));
    BIO_read(SSL_get_wbio(client.get()), bytes.data(), bytes.size());
    return bytes;
  }

  fs::path directory;
  std::optional<Session> server;
  Owner<SSL, SSL_free> client;
  std::array<std::byte, Session::kMaxRecordBytes> plaintext{};
};

TEST_P(SessionTest, EchoesRecordsAcrossKeyUpdates) {
  for (const size_t size : {1, 100, 8300, 16384}) {
    SSL_key_update(client.get(), SSL_KEY_UPDATE_REQUESTED);
    for (const char character : {'a', 'b'}) {
      const std::string expected(size, character);
      SSL_write(client.get(), expected.data(), size);
      const std::vector<std::byte> bytes = take_client_output();
      std::span<const std::byte> input = bytes;
      ASSERT_EQ(server->decrypt_record(input, plaintext).value(), size);
      ASSERT_TRUE(server->encrypt_record(std::span(plaintext).first(size)));
      std::string echo(size, '\0');
      SSL_read(client.get(), echo.data(), size);
      EXPECT_TRUE(echo == expected) << size;
    }
  }
}

TEST_P(SessionTest, RejectsACorruptRecord) {
  SSL_write(client.get(), plaintext.data(), 8300);
  std::vector<std::byte> bytes = take_client_output();
  bytes[4000] ^= std::byte{1};
  std::span<const std::byte> input = bytes;
  const Result<size_t> size = server->decrypt_record(input, plaintext);
  ASSERT_FALSE(size);
  EXPECT_THAT(size.error().message, testing::HasSubstr("bad record mac"));
}

INSTANTIATE_TEST_SUITE_P(CipherSuites, SessionTest,
                         testing::Values("TLS_AES_128_GCM_SHA256", "TLS_AES_256_GCM_SHA384",
                                         "TLS_CHACHA20_POLY1305_SHA256"));

}  // namespace
}  // namespace steadydisk::tls
