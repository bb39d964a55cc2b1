#pragma once

#include <absl/container/inlined_vector.h>

#include <concepts>
#include <cstddef>
#include <cstdint>
#include <span>
#include <string_view>

// The constants and the big-endian encoding of the NBD protocol.
namespace steadydisk::nbd {

inline constexpr uint64_t kGreetingMagic = 0x4e42444d41474943;  // "NBDMAGIC"
inline constexpr uint64_t kOptionMagic = 0x49484156454f5054;    // "IHAVEOPT"
inline constexpr uint64_t kOptionReplyMagic = 0x3e889045565a9;
inline constexpr uint32_t kRequestMagic = 0x25609513;
inline constexpr uint32_t kSimpleReplyMagic = 0x67446698;
inline constexpr uint32_t kStructuredReplyMagic = 0x668e33ef;

inline constexpr size_t kClientFlagsSize = 4;
inline constexpr size_t kOptionHeaderSize = 16;
inline constexpr size_t kRequestHeaderSize = 28;

inline constexpr uint16_t kHandshakeFixedNewstyle = 1 << 0;
inline constexpr uint16_t kHandshakeNoZeroes = 1 << 1;

enum class Option : uint32_t {
  kExportName = 1,
  kAbort = 2,
  kList = 3,
  kStartTls = 5,
  kInfo = 6,
  kGo = 7,
  kStructuredReply = 8,
  kListMetaContext = 9,
  kSetMetaContext = 10,
};

enum class OptionReply : uint32_t {
  kAck = 1,
  kServer = 2,
  kInfo = 3,
  kMetaContext = 4,
  kUnsupported = 0x80000001,
  kInvalid = 0x80000003,
  kTlsRequired = 0x80000005,
  kUnknownExport = 0x80000006,
  kTooBig = 0x80000009,
};

enum class InfoType : uint16_t { kExport = 0, kName = 1, kBlockSize = 3 };

inline constexpr uint16_t kExportHasFlags = 1 << 0;
inline constexpr uint16_t kExportReadOnly = 1 << 1;
inline constexpr uint16_t kExportSendFlush = 1 << 2;
inline constexpr uint16_t kExportSendFua = 1 << 3;
inline constexpr uint16_t kExportSendTrim = 1 << 5;
inline constexpr uint16_t kExportSendWriteZeroes = 1 << 6;
inline constexpr uint16_t kExportSendDontFragment = 1 << 7;
inline constexpr uint16_t kExportCanMultiConn = 1 << 8;
inline constexpr uint16_t kExportSendFastZero = 1 << 11;

enum class Command : uint16_t {
  kRead = 0,
  kWrite = 1,
  kDisconnect = 2,
  kFlush = 3,
  kTrim = 4,
  kWriteZeroes = 6,
  kBlockStatus = 7,
};

inline constexpr uint16_t kCommandFua = 1 << 0;
inline constexpr uint16_t kCommandNoHole = 1 << 1;
inline constexpr uint16_t kCommandDontFragment = 1 << 2;
inline constexpr uint16_t kCommandRequestOne = 1 << 3;
inline constexpr uint16_t kCommandFastZero = 1 << 4;

enum class ChunkType : uint16_t { kOffsetData = 1, kBlockStatus = 5, kError = 0x8001 };
inline constexpr uint16_t kChunkDone = 1 << 0;

enum class Status : uint32_t {
  kOk = 0,
  kNotPermitted = 1,
  kIoError = 5,
  kInvalid = 22,
  kNoSpace = 28,
};

inline constexpr std::string_view kAllocationContext = "base:allocation";
inline constexpr uint32_t kExtentData = 0;
inline constexpr uint32_t kExtentZeroHole = 3;
// QEMU's convention, which nbdinfo and backup tools understand. A base's name follows the prefix.
inline constexpr std::string_view kDirtyBitmapPrefix = "qemu:dirty-bitmap:";
inline constexpr uint32_t kExtentClean = 0;
inline constexpr uint32_t kExtentDirty = 1;

template <typename T>
concept Field = std::unsigned_integral<T> || std::is_enum_v<T>;

// A message under construction.
class Packet {
 public:
  template <typename... Values>
  explicit Packet(const Values&... values) {
    append(values...);
  }

  template <typename... Values>
  void append(const Values&... values) {
    (append_value(values), ...);
  }
  std::span<const std::byte> get_bytes() const { return bytes_; }
  uint32_t get_size() const { return static_cast<uint32_t>(bytes_.size()); }

 private:
  template <Field T>
  void append_value(T value) {
    for (size_t index = sizeof(T); index-- > 0;) {
      bytes_.push_back(static_cast<std::byte>(static_cast<uint64_t>(value) >> (8 * index)));
    }
  }
  void append_value(std::span<const std::byte> bytes) {
    bytes_.insert(bytes_.end(), bytes.begin(), bytes.end());
  }
  void append_value(std::string_view text) { append_value(std::as_bytes(std::span(text))); }
  void append_value(const Packet& packet) { append_value(packet.get_bytes()); }

  absl::InlinedVector<std::byte, 32> bytes_;
};

// Safe on arbitrary input: after a read past the end, every read returns an empty value.
class PacketReader {
 public:
  explicit PacketReader(std::span<const std::byte> input) : input_(input) {}

  template <Field T>
  T read_field() {
    uint64_t value = 0;
    for (const std::byte byte : read_bytes(sizeof(T))) {
      value = value << 8 | static_cast<uint8_t>(byte);
    }
    return static_cast<T>(value);
  }
  // A 32-bit length and that many characters.
  std::string_view read_string() {
    const auto bytes = read_bytes(read_field<uint32_t>());
    return {reinterpret_cast<const char*>(bytes.data()), bytes.size()};
  }
  std::span<const std::byte> read_bytes(size_t size) {
    is_truncated_ = is_truncated_ || size > input_.size();
    if (is_truncated_) {
      return {};
    }
    const auto bytes = input_.first(size);
    input_ = input_.subspan(size);
    return bytes;
  }

  bool is_truncated() const { return is_truncated_; }
  // True if the reads consumed exactly the input.
  bool is_complete() const { return !is_truncated_ && input_.empty(); }

 private:
  std::span<const std::byte> input_;
  bool is_truncated_ = false;
};

}  // namespace steadydisk::nbd
