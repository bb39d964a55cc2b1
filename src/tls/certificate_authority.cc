#include "tls/certificate_authority.h"

#include <algorithm>
#include <array>
#include <set>

#include "posix/files.h"
#include "tls/certificate_signer.h"
#include "tls/credential_files.h"
#include "tls/revocation_list.h"

namespace steadydisk::tls {
namespace {

namespace fs = std::filesystem;

constexpr const char* kAuthorityKeyFile = "ca-key.pem";
constexpr const char* kIssuedDirectory = "issued";
constexpr std::string_view kAuthorityNamePrefix = "steadydisk CA ";
// QEMU and libnbd look for "client-cert.pem" and "client-key.pem".
constexpr const char* kNbdClientPrefix = "client-";

Result<> copy_file(const fs::path& source_directory, const char* name, const fs::path& directory) {
  return read_file(source_directory / name).and_then([&](const std::string& contents) {
    return replace_file(directory / name, contents);
  });
}

// It keeps the serial numbers that another authority has added. Under the lock, an older list
// cannot replace the one that a concurrent revocation has copied.
Result<> copy_revocation_file(const fs::path& authority_directory, const fs::path& directory) {
  const Result<FileDescriptor> lock = lock_directory(authority_directory);
  return lock
      .and_then(
          [&](const FileDescriptor&) { return read_file(authority_directory / kRevocationFile); })
      .and_then([&](std::string contents) -> Result<> {
        const auto listed = parse_revocations(contents, authority_directory);
        const auto existing =
            parse_revocations(read_file(directory / kRevocationFile).value_or(""), directory);
        if (!listed || !existing) {
          return tl::unexpected((listed ? existing : listed).error());
        }
        for (const std::string& serial_number : *existing) {
          if (!listed->contains(serial_number)) {
            contents += fmt::format("{}{}\n", contents.ends_with('\n') ? "" : "\n", serial_number);
          }
        }
        return replace_file(directory / kRevocationFile, contents);
      });
}

Result<> write_root(const fs::path& directory, const std::string& name) {
  const KeyPair root = create_root(name);
  return create_private_directory(directory)
      .and_then([&] { return replace_file(directory / kAuthorityKeyFile, root.format_key()); })
      .and_then(
          [&] { return replace_file(directory / kAuthorityFile, root.format_certificate()); });
}

// The file may list further trusted certificates after the authority's own.
Result<KeyPair> read_root(const fs::path& directory) {
  const fs::path certificate_path = directory / kAuthorityFile;
  const fs::path key_path = directory / kAuthorityKeyFile;
  auto key = read_secret_file(key_path).and_then(
      [&](const std::string& text) { return parse_key(text, key_path); });
  auto certificates = read_file(certificate_path).and_then([&](const std::string& text) {
    return parse_certificates(text, certificate_path);
  });
  if (!key || !certificates) {
    const Error& error = key ? certificates.error() : key.error();
    return make_error(error.code, "no certificate authority in {}: {}", directory.string(),
                      error.message);
  }
  for (CertificateOwner& certificate : *certificates) {
    if (X509_check_private_key(certificate.get(), key->get()) == 1) {
      return KeyPair{std::move(certificate), std::move(*key)};
    }
    ERR_clear_error();
  }
  return make_error(ErrorCode::kInvalidArgument, "{} has no certificate for the key in {}",
                    certificate_path.string(), key_path.string());
}

Result<KeyPair> sign_request(const fs::path& root_directory, const CredentialRequest& request) {
  return read_root(root_directory).and_then([&](const KeyPair& root) {
    return create_leaf(root, request);
  });
}

// The trusted certificates come first, so that the directory is valid again after the last write.
Result<> write_leaf(const fs::path& root_directory, const KeyPair& leaf, const fs::path& directory,
                    const std::string& prefix = "") {
  // A concurrent renewal must not leave its key beside this certificate.
  const Result<FileDescriptor> lock =
      create_private_directory(directory).and_then([&] { return lock_directory(directory); });
  return lock
      .and_then([&](const FileDescriptor&) {
        return copy_file(root_directory, kAuthorityFile, directory);
      })
      .and_then([&] { return replace_file(directory / (prefix + kKeyFile), leaf.format_key()); })
      .and_then([&] {
        return replace_file(directory / (prefix + kCertificateFile), leaf.format_certificate());
      });
}

Result<> write_role_files(const fs::path& authority_directory, const CredentialRequest& request,
                          const fs::path& directory) {
  Result<> result;
  if (request.role != PeerRole::kEtcd && request.role != PeerRole::kNbdClient) {
    result = copy_revocation_file(authority_directory, directory);
  }
  if (result && (request.role == PeerRole::kManager || request.role == PeerRole::kNode)) {
    result = copy_file(authority_directory, kTicketKeyFile, directory);
  }
  if (result && request.role == PeerRole::kManager) {
    const fs::path etcd_root = authority_directory / kEtcdDirectory;
    result = sign_request(etcd_root, {request.role, request.name, {}, request.validity})
                 .and_then([&](const KeyPair& leaf) {
                   return write_leaf(etcd_root, leaf, directory / kEtcdDirectory);
                 });
  }
  return result;
}

std::string get_common_name(const X509_NAME* name) {
  std::array<char, 128> text{};
  X509_NAME_get_text_by_NID(name, NID_commonName, text.data(), text.size());
  return text.data();
}

Result<std::vector<CertificateOwner>> read_certificates(const fs::path& path) {
  return read_file(path).and_then(
      [&](const std::string& text) { return parse_certificates(text, path); });
}

Result<> check_request(const CredentialRequest& request, const fs::path& output_directory) {
  const bool is_server = request.role == PeerRole::kManager || request.role == PeerRole::kNode ||
                         request.role == PeerRole::kEtcd || request.role == PeerRole::kApi;
  if (is_server && request.addresses.empty()) {
    return make_error(ErrorCode::kInvalidArgument,
                      "role {} needs --address: the host name or IP address that others connect to",
                      get_role_name(request.role));
  }
  std::error_code ignored_error;
  if (fs::exists(output_directory / kAuthorityKeyFile, ignored_error)) {
    return make_error(ErrorCode::kAlreadyExists, "{} holds a certificate authority",
                      output_directory.string());
  }
  const Result<CertificateInfo> existing = inspect_credential(output_directory);
  if (!existing && existing.error().code != ErrorCode::kNotFound) {
    return tl::unexpected(existing.error());
  }
  if (existing &&
      (existing->identity.role != request.role || existing->identity.name != request.name)) {
    return make_error(ErrorCode::kAlreadyExists, "{} holds the credential of {}",
                      output_directory.string(), existing->identity.format_identity());
  }
  return {};
}

}  // namespace

Result<> create_authority(const fs::path& authority_directory) {
  if (std::error_code error; !fs::is_empty(authority_directory, error) && !error) {
    return make_error(ErrorCode::kAlreadyExists, "{} exists and is not an empty directory",
                      authority_directory.string());
  }
  const std::string id = draw_secret().substr(0, 8);
  return create_private_directory(authority_directory)
      .and_then([&] { return create_private_directory(authority_directory / kIssuedDirectory); })
      .and_then(
          [&] { return replace_file(authority_directory / kTicketKeyFile, draw_secret() + "\n"); })
      .and_then([&] {
        return replace_file(authority_directory / kRevocationFile,
                            "# The serial numbers of revoked certificates.\n");
      })
      .and_then([&] {
        return write_root(authority_directory / kEtcdDirectory, "steadydisk etcd CA " + id);
      })
      .and_then([&] {
        return write_root(authority_directory, fmt::format("{}{}", kAuthorityNamePrefix, id));
      });
}

Result<CertificateInfo> issue_credential(const fs::path& authority_directory,
                                         const CredentialRequest& request,
                                         const fs::path& output_directory) {
  const fs::path root_directory =
      request.role == PeerRole::kEtcd ? authority_directory / kEtcdDirectory : authority_directory;
  const Result<KeyPair> leaf = check_request(request, output_directory).and_then([&] {
    return sign_request(root_directory, request);
  });
  if (!leaf) {
    return tl::unexpected(leaf.error());
  }
  CertificateInfo info = inspect_certificate(*leaf->certificate).value();
  // The record comes first, so that every certificate in use can be revoked.
  return replace_file(
             authority_directory / kIssuedDirectory / (info.identity.serial_number + ".pem"),
             leaf->format_certificate())
      .and_then([&] {
        return write_leaf(root_directory, *leaf, output_directory,
                          request.role == PeerRole::kNbdClient ? kNbdClientPrefix : "");
      })
      .and_then([&] { return write_role_files(authority_directory, request, output_directory); })
      .map([&] { return info; });
}

Result<CertificateInfo> inspect_credential(const fs::path& directory) {
  const fs::path client_path = directory / (std::string(kNbdClientPrefix) + kCertificateFile);
  std::error_code ignored_error;
  return inspect_certificate_file(
      fs::exists(client_path, ignored_error) ? client_path : directory / kCertificateFile);
}

Result<std::set<std::string>> list_revoked_serial_numbers(const fs::path& authority_directory) {
  return read_root(authority_directory)
      .and_then([&](const KeyPair&) { return read_file(authority_directory / kRevocationFile); })
      .and_then(
          [&](const std::string& text) { return parse_revocations(text, authority_directory); });
}

Result<std::vector<IssuedCertificate>> list_issued_certificates(
    const fs::path& authority_directory) {
  const auto revoked = list_revoked_serial_numbers(authority_directory);
  if (!revoked) {
    return tl::unexpected(revoked.error());
  }
  std::vector<IssuedCertificate> certificates;
  std::error_code error;
  for (const auto& entry : fs::directory_iterator(authority_directory / kIssuedDirectory, error)) {
    if (entry.path().extension() == ".pem") {
      const Result<CertificateInfo> info = inspect_certificate_file(entry.path());
      if (!info) {
        return tl::unexpected(info.error());
      }
      certificates.push_back(
          {*info, std::ranges::count(*revoked, info->identity.serial_number) > 0});
    }
  }
  if (error) {
    return make_error(ErrorCode::kIoError, "cannot list {}: {}",
                      (authority_directory / kIssuedDirectory).string(), error.message());
  }
  std::ranges::sort(certificates, {}, [](const IssuedCertificate& certificate) {
    const CertificateInfo& info = certificate.info;
    return std::tie(info.identity.role, info.identity.name, info.expiry_time);
  });
  return certificates;
}

Result<> revoke_certificates(const fs::path& authority_directory, PeerRole role,
                             const std::string& name) {
  if (role == PeerRole::kEtcd) {
    return make_error(ErrorCode::kInvalidArgument,
                      "etcd does not read the revocation file: replace its authority instead");
  }
  const fs::path path = authority_directory / kRevocationFile;
  const Result<FileDescriptor> lock = lock_directory(authority_directory);
  const auto certificates = lock.and_then(
      [&](const FileDescriptor&) { return list_issued_certificates(authority_directory); });
  Result<std::string> contents =
      certificates.and_then([&](const auto&) { return read_file(path); });
  if (!contents) {
    return tl::unexpected(contents.error());
  }
  if (!contents->ends_with('\n')) {
    *contents += '\n';
  }
  bool is_found = false;
  for (const auto& [info, is_revoked] : *certificates) {
    const bool is_selected = info.identity.role == role && info.identity.name == name;
    is_found |= is_selected;
    if (is_selected && !is_revoked) {
      *contents +=
          fmt::format("{} {}\n", info.identity.serial_number, info.identity.format_identity());
    }
  }
  if (!is_found) {
    return make_error(ErrorCode::kNotFound, "{} has issued no certificate to {}",
                      authority_directory.string(), PeerIdentity{role, name}.format_identity());
  }
  return replace_file(path, *contents);
}

Result<> check_revocations_are_complete(const fs::path& authority_directory) {
  const auto authorities = read_certificates(authority_directory / kAuthorityFile);
  if (!authorities) {
    return tl::unexpected(authorities.error());
  }
  std::set<std::string> issuer_names;
  std::error_code ignored_error;  // revoke_certificates() has listed the same files.
  for (const auto& entry :
       fs::directory_iterator(authority_directory / kIssuedDirectory, ignored_error)) {
    if (const auto issued = read_certificates(entry.path())) {
      issuer_names.insert(get_common_name(X509_get_issuer_name(issued->front().get())));
    }
  }
  for (const CertificateOwner& authority : *authorities) {
    if (const std::string name = get_common_name(X509_get_subject_name(authority.get()));
        name.starts_with(kAuthorityNamePrefix) && !issuer_names.contains(name)) {
      return make_error(ErrorCode::kFailedPrecondition,
                        "the certificates in {0} are revoked, but {1} also trusts '{2}', and any "
                        "that it has issued remain valid; copy its {3}/*.pem to {0}, and repeat "
                        "this command",
                        (authority_directory / kIssuedDirectory).string(), kAuthorityFile, name,
                        kIssuedDirectory);
    }
  }
  return {};
}

Result<> copy_revocations(const fs::path& authority_directory, const fs::path& directory) {
  return inspect_credential(directory).and_then(
      [&](const CertificateInfo&) { return copy_revocation_file(authority_directory, directory); });
}

}  // namespace steadydisk::tls
