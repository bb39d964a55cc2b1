#include "tls/cipher_provider.h"

#ifdef __x86_64__

#define NO_COMPAT_IMB_API_053  // Those macros redefine OpenSSL's names.
#include <intel-ipsec-mb.h>
#include <openssl/conf.h>
#include <openssl/core_dispatch.h>
#include <openssl/core_names.h>
#include <openssl/provider.h>

#include <array>
#include <cstring>
#include <string_view>
#include <utility>

#include "base/check.h"
#include "tls/openssl.h"

namespace steadydisk::tls {
namespace {

constexpr size_t kKeyBytes = 16;
constexpr size_t kNonceBytes = 12;
constexpr size_t kTagBytes = 16;

// One direction of a connection. For each record, libssl sets a nonce, passes the additional data
// in one call, passes the payload, and finishes. Any other order fails, so that a nonce serves one
// record only.
struct Cipher {
  enum class Stage : uint8_t { kNeedsKey, kNeedsNonce, kNeedsAdditionalData, kPayload };

  alignas(64) gcm_key_data key;
  gcm_context_data record;
  const IMB_MGR* library;
  std::array<uint8_t, kNonceBytes> nonce;
  std::array<uint8_t, kTagBytes> tag;  // Computed when encrypting, received when decrypting.
  Stage stage = Stage::kNeedsKey;
  bool is_encrypting = false;
  bool has_tag = false;
};
using Stage = Cipher::Stage;

// The functions below implement provider-cipher(7). They return 1 for success and 0 for failure.

void* create_cipher(void* library) { return new Cipher{.library = static_cast<IMB_MGR*>(library)}; }

void destroy_cipher(void* context) {
  OPENSSL_cleanse(context, sizeof(Cipher));
  delete static_cast<Cipher*>(context);
}

int set_cipher_parameters(void* context, const OSSL_PARAM* parameter) {
  Cipher& cipher = *static_cast<Cipher*>(context);
  for (; parameter != nullptr && parameter->key != nullptr; ++parameter) {
    const std::string_view name = parameter->key;
    size_t nonce_size = 0;
    if (name == OSSL_CIPHER_PARAM_AEAD_TAG && !cipher.is_encrypting && parameter->data != nullptr &&
        parameter->data_size == kTagBytes) {
      std::memcpy(cipher.tag.data(), parameter->data, kTagBytes);
      cipher.has_tag = true;
    } else if (name != OSSL_CIPHER_PARAM_IVLEN ||
               OSSL_PARAM_get_size_t(parameter, &nonce_size) != 1 || nonce_size != kNonceBytes) {
      return 0;
    }
  }
  return 1;
}

int get_cipher_parameters(void* context, OSSL_PARAM* parameter) {
  const Cipher& cipher = *static_cast<Cipher*>(context);
  bool is_valid = true;
  for (; is_valid && parameter != nullptr && parameter->key != nullptr; ++parameter) {
    const std::string_view name = parameter->key;
    if (name == OSSL_CIPHER_PARAM_IVLEN) {
      is_valid = OSSL_PARAM_set_size_t(parameter, kNonceBytes) == 1;
    } else if (name == OSSL_CIPHER_PARAM_KEYLEN) {
      is_valid = OSSL_PARAM_set_size_t(parameter, kKeyBytes) == 1;
    } else if (name == OSSL_CIPHER_PARAM_AEAD_TAG) {
      is_valid = cipher.is_encrypting && cipher.has_tag &&
                 OSSL_PARAM_set_octet_string(parameter, cipher.tag.data(), kTagBytes) == 1;
    }
  }
  return is_valid ? 1 : 0;
}

int get_algorithm_parameters(OSSL_PARAM* parameters) {
  for (const auto& [name, value] : {std::pair<const char*, size_t>{OSSL_CIPHER_PARAM_AEAD, 1},
                                    {OSSL_CIPHER_PARAM_MODE, EVP_CIPH_GCM_MODE},
                                    {OSSL_CIPHER_PARAM_CUSTOM_IV, 1},
                                    {OSSL_CIPHER_PARAM_BLOCK_SIZE, 1},
                                    {OSSL_CIPHER_PARAM_KEYLEN, kKeyBytes},
                                    {OSSL_CIPHER_PARAM_IVLEN, kNonceBytes}}) {
    OSSL_PARAM* parameter = OSSL_PARAM_locate(parameters, name);
    if (parameter != nullptr && OSSL_PARAM_set_size_t(parameter, value) != 1) {
      return 0;
    }
  }
  return 1;
}

template <bool IsEncrypting>
int start_record(void* context, const uint8_t* key, size_t key_size, const uint8_t* nonce,
                 size_t nonce_size, const OSSL_PARAM* parameters) {
  Cipher& cipher = *static_cast<Cipher*>(context);
  cipher.is_encrypting = IsEncrypting;
  cipher.has_tag = false;
  if (key != nullptr) {
    if (key_size != kKeyBytes) {
      return 0;
    }
    IMB_AES128_GCM_PRE(cipher.library, key, &cipher.key);
    keyed_cipher_memory[IsEncrypting] = std::as_bytes(std::span(&cipher, 1));
  }
  if (key != nullptr || cipher.stage != Stage::kNeedsKey) {
    cipher.stage = Stage::kNeedsNonce;
  }
  if (nonce != nullptr) {
    if (nonce_size != kNonceBytes || cipher.stage == Stage::kNeedsKey) {
      return 0;
    }
    std::memcpy(cipher.nonce.data(), nonce, kNonceBytes);
    cipher.stage = Stage::kNeedsAdditionalData;
  }
  return set_cipher_parameters(context, parameters);
}

// A null `output` marks `input` as additional data.
int process_bytes(void* context, uint8_t* output, size_t* output_size, size_t output_capacity,
                  const uint8_t* input, size_t size) {
  Cipher& cipher = *static_cast<Cipher*>(context);
  if (output == nullptr && cipher.stage == Stage::kNeedsAdditionalData) {
    IMB_AES128_GCM_INIT(cipher.library, &cipher.key, &cipher.record, cipher.nonce.data(), input,
                        size);
    cipher.stage = Stage::kPayload;
  } else if (output == nullptr || cipher.stage != Stage::kPayload || output_capacity < size) {
    return 0;
  } else if (cipher.is_encrypting) {
    IMB_AES128_GCM_ENC_UPDATE(cipher.library, &cipher.key, &cipher.record, output, input, size);
  } else {
    IMB_AES128_GCM_DEC_UPDATE(cipher.library, &cipher.key, &cipher.record, output, input, size);
  }
  *output_size = size;
  return 1;
}

int finish_record(void* context, uint8_t* /*output*/, size_t* output_size,
                  size_t /*output_capacity*/) {
  Cipher& cipher = *static_cast<Cipher*>(context);
  if (cipher.stage != Stage::kPayload) {
    return 0;
  }
  cipher.stage = Stage::kNeedsNonce;
  *output_size = 0;
  if (cipher.is_encrypting) {
    IMB_AES128_GCM_ENC_FINALIZE(cipher.library, &cipher.key, &cipher.record, cipher.tag.data(),
                                kTagBytes);
    cipher.has_tag = true;
    return 1;
  }
  std::array<uint8_t, kTagBytes> expected_tag{};
  IMB_AES128_GCM_DEC_FINALIZE(cipher.library, &cipher.key, &cipher.record, expected_tag.data(),
                              kTagBytes);
  return cipher.has_tag && CRYPTO_memcmp(expected_tag.data(), cipher.tag.data(), kTagBytes) == 0
             ? 1
             : 0;
}

// `Function` is OpenSSL's type for `id`, so the compiler checks the signature.
template <typename Function>
OSSL_DISPATCH make_entry(int id, Function* function) {
  return {id, reinterpret_cast<void (*)()>(function)};
}

const OSSL_ALGORITHM* list_algorithms(void* /*library*/, int operation, int* is_uncacheable) {
  static const std::array kFunctions = {
      make_entry<OSSL_FUNC_cipher_newctx_fn>(OSSL_FUNC_CIPHER_NEWCTX, create_cipher),
      make_entry<OSSL_FUNC_cipher_freectx_fn>(OSSL_FUNC_CIPHER_FREECTX, destroy_cipher),
      make_entry<OSSL_FUNC_cipher_encrypt_init_fn>(OSSL_FUNC_CIPHER_ENCRYPT_INIT,
                                                   start_record<true>),
      make_entry<OSSL_FUNC_cipher_decrypt_init_fn>(OSSL_FUNC_CIPHER_DECRYPT_INIT,
                                                   start_record<false>),
      make_entry<OSSL_FUNC_cipher_update_fn>(OSSL_FUNC_CIPHER_UPDATE, process_bytes),
      make_entry<OSSL_FUNC_cipher_final_fn>(OSSL_FUNC_CIPHER_FINAL, finish_record),
      make_entry<OSSL_FUNC_cipher_get_params_fn>(OSSL_FUNC_CIPHER_GET_PARAMS,
                                                 get_algorithm_parameters),
      make_entry<OSSL_FUNC_cipher_get_ctx_params_fn>(OSSL_FUNC_CIPHER_GET_CTX_PARAMS,
                                                     get_cipher_parameters),
      make_entry<OSSL_FUNC_cipher_set_ctx_params_fn>(OSSL_FUNC_CIPHER_SET_CTX_PARAMS,
                                                     set_cipher_parameters),
      OSSL_DISPATCH{}};
  static const std::array<OSSL_ALGORITHM, 2> kAlgorithms = {
      {{"AES-128-GCM:id-aes128-GCM:2.16.840.1.101.3.4.1.6", "provider=ipsec-mb", kFunctions.data()},
       {}}};
  *is_uncacheable = 0;
  return operation == OSSL_OP_CIPHER ? kAlgorithms.data() : nullptr;
}

// The GCM functions only read the manager's function table, so threads can share it.
int initialize_provider(const OSSL_CORE_HANDLE* /*core*/, const OSSL_DISPATCH* /*core_functions*/,
                        const OSSL_DISPATCH** functions, void** library) {
  static const std::array kFunctions = {make_entry<OSSL_FUNC_provider_query_operation_fn>(
                                            OSSL_FUNC_PROVIDER_QUERY_OPERATION, list_algorithms),
                                        OSSL_DISPATCH{}};
  Owner<IMB_MGR, free_mb_mgr> manager(alloc_mb_mgr(0));
  if (!manager || (manager->features & IMB_CPUFLAGS_SSE) != IMB_CPUFLAGS_SSE) {
    return 0;
  }
  init_mb_mgr_auto(manager.get(), nullptr);
  if (imb_get_errno(manager.get()) != 0) {
    return 0;
  }
  *functions = kFunctions.data();
  *library = manager.release();
  return 1;
}

}  // namespace

OSSL_LIB_CTX* get_library_context() {
  static OSSL_LIB_CTX* const kContext = [] {
    OPENSSL_init_ssl(OPENSSL_INIT_LOAD_CONFIG, nullptr);
    OSSL_LIB_CTX* context = OSSL_LIB_CTX_new();
    STEADYDISK_CHECK(context != nullptr, "{}", take_openssl_error());
    CONF_modules_load_file_ex(context, nullptr, nullptr,
                              CONF_MFLAGS_DEFAULT_SECTION | CONF_MFLAGS_IGNORE_MISSING_FILE);
    OSSL_PROVIDER_add_builtin(context, kCipherProviderName, initialize_provider);
    OSSL_PROVIDER_try_load(context, kCipherProviderName, /*retain_fallbacks=*/1);
    ERR_clear_error();
    return context;
  }();
  return kContext;
}

}  // namespace steadydisk::tls

#else

OSSL_LIB_CTX* steadydisk::tls::get_library_context() { return OSSL_LIB_CTX_get0_global_default(); }

#endif
