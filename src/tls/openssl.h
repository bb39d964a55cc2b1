#pragma once

#include <openssl/bn.h>
#include <openssl/err.h>
#include <openssl/ssl.h>
#include <openssl/x509v3.h>

#include <memory>
#include <string>

namespace steadydisk::tls {

template <auto FreeObject>
struct Deleter {
  void operator()(auto* object) const { FreeObject(object); }
};

template <typename Object, auto FreeObject>
using Owner = std::unique_ptr<Object, Deleter<FreeObject>>;

using BioOwner = Owner<BIO, BIO_free>;
using CertificateOwner = Owner<X509, X509_free>;
using KeyOwner = Owner<EVP_PKEY, EVP_PKEY_free>;

// Returns the reason of this thread's oldest OpenSSL error, and clears the errors.
inline std::string take_openssl_error() {
  const char* reason = ERR_reason_error_string(ERR_peek_error());
  ERR_clear_error();
  return reason != nullptr ? reason : "unknown OpenSSL error";
}

}  // namespace steadydisk::tls
