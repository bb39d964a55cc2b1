#pragma once

#include "backup/stream_format.h"
#include "base/check.h"
#include "formats/record_fixture.h"
#include "node/node_identity.h"
#include "store/persistence/checkpoint_format.h"
#include "store/persistence/checkpoint_space.h"
#include "store/persistence/journal_format.h"
#include "store/persistence/log_parity.h"
#include "store/persistence/superblock.h"
#include "wire/frame.h"

namespace steadydisk {

// Also checks that decoding the bytes loses nothing.
template <uint16_t kVersion, typename T>
std::string encode_example(const T& value) {
  std::vector<std::byte> bytes;
  Encoder(bytes, kVersion).encode(value);
  T decoded{};
  Decoder decoder(bytes, kVersion);
  STEADYDISK_CHECK(decoder.decode(decoded) && decoder.get_remaining_size() == 0);
  std::vector<std::byte> second_bytes;
  Encoder(second_bytes, kVersion).encode(decoded);
  STEADYDISK_CHECK(second_bytes == bytes);
  return format_hex(bytes);
}

template <uint16_t kVersion, typename T>
void add_record_example(Examples& examples) {
  T value{};
  const std::string description = ExampleFiller<kVersion>().fill_value(value);
  examples[get_type_name<T>()] = encode_example<kVersion>(value) + " " + description;
}

// A block is mostly padding, which its size and hash represent.
inline std::string format_blocks(const Buffer& blocks) {
  return fmt::format("{} size={} hash={:x}", format_hex(blocks.get_bytes().first(112)),
                     blocks.size(), compute_hash(blocks.get_bytes()));
}

template <uint16_t kVersion>
void add_container_examples(Examples& examples) {
  Superblock superblock;
  const std::string description = ExampleFiller<kVersion>().fill_value(superblock);
  superblock.format_version = kVersion;
  examples["Superblock"] = format_blocks(encode_superblock(superblock)) + " " + description;

  const auto payload = std::as_bytes(std::span("payload"));
  const std::vector<std::byte> block(kBlockSize, std::byte{7});
  examples["journal_record"] =
      format_blocks(encode_journal_record({1, 2}, 4, 3, payload, {}, kVersion));
  examples["inline_journal_record"] =
      format_blocks(encode_journal_record({1, 2}, 4, 3, payload, block, kVersion));
  uint64_t page_hash = 1;
  examples["checkpoint_page"] = format_blocks(encode_pages(payload, PassMark{2, 3}, page_hash));

  std::vector<std::byte> frame;
  encode_frame(Ping{1}, frame, kVersion);
  examples["data_frame"] = format_hex(frame);
  encode_frame(ControlFrame{Buffer::copy_from(payload)}, frame, kOldestVersion);
  examples["control_frame"] = format_hex(frame);
}

// The records of a store whose checkpoint log has overflowed.
inline Examples make_overflow_examples() {
  Examples examples;
  Superblock superblock;
  const std::string description = ExampleFiller<2>().fill_value(superblock);
  superblock.format_version = 2;
  superblock.overflow_index = {20, 21};
  examples["Superblock"] = format_blocks(encode_superblock(superblock)) + " " + description;
  add_record_example<2, OverflowIndexBlock>(examples);
  return examples;
}

// The parity of five pages, of which the first and the last share a block.
inline Examples make_checkpoint_examples() {
  std::vector<std::byte> payload(5 * kPagePayloadSize);
  for (size_t offset = 0; offset < payload.size(); ++offset) {
    payload[offset] = static_cast<std::byte>(offset % 251);
  }
  uint64_t page_hash = 1;
  LogParity parity;
  parity.xor_pages(6, encode_pages(payload, PassMark{2, 3}, page_hash).get_bytes());
  Superblock superblock;
  const Slot first_block = superblock.log_parity.block =
      LogParity::get_next_first_block(superblock);
  return {{"log_parity", format_blocks(Buffer::copy_from(parity.get_bytes()))},
          {"log_parity_blocks",
           fmt::format("{} {}", first_block, LogParity::get_next_first_block(superblock))}};
}

// Each kind of block in the journal's ring.
inline Examples make_journal_examples(FormatVersion version) {
  std::vector<std::byte> bytes(kMaxInlineBlockCount * kBlockSize);
  for (size_t index = 0; index < bytes.size(); ++index) {
    bytes[index] = static_cast<std::byte>(index % 251);
  }
  const auto format_record = [&](size_t payload_size, size_t inline_block_count) {
    return format_blocks(
        encode_journal_record({1, 2}, 4, 3, std::span(bytes).first(payload_size),
                              std::span(bytes).first(inline_block_count * kBlockSize), version));
  };
  return {{"small_record", format_record(100, 0)},
          {"large_record", format_record(6000, 0)},
          {"inline_record", format_record(100, 2)},
          {"largest_inline_record", format_record(1000, kMaxInlineBlockCount)},
          {"padding", format_blocks(encode_journal_padding({1, 2}, 61, 60, 3, version))},
          {"unwritten_block", format_blocks(encode_unwritten_block({1, 2}))}};
}

// Every alternative of Message, Operation and Change, and the other stored records.
template <uint16_t kVersion>
Examples make_binary_examples() {
  Examples examples;
  const auto add_example = [&](const std::string& name, const auto& value,
                               const auto& description) {
    examples[name] = encode_example<kVersion>(value) + " " + description;
  };
  visit_alternative_examples<kVersion, Message>(
      [&](const std::string& name, const Message& message, const std::string& description) {
        if (kVersion >= kRelease03Version || !is_message_between_nodes(message.index())) {
          add_example(name, message, description);
        }
      });
  visit_alternative_examples<kVersion, Operation>(add_example);
  visit_alternative_examples<kVersion, Change>(
      [&](const std::string& name, const Change& change, const std::string& description) {
        encode_example<kVersion>(change);
        std::vector<std::byte> stored_bytes;
        Encoder(stored_bytes).encode(change);
        examples[name] = format_hex(stored_bytes) + " " + description;
      });
  add_record_example<kVersion, NodeIdentity>(examples);
  add_record_example<kVersion, backup::StreamHeader>(examples);
  add_container_examples<kVersion>(examples);
  return examples;
}

// The last released enumerator of each enumeration. An insertion before it changes its value.
static_assert(static_cast<int>(AppendReply::Status::kRefused) == 2);
static_assert(static_cast<int>(BaseState::kCopied) == 2);
static_assert(static_cast<int>(ErrorCode::kPermissionDenied) == 11);
static_assert(static_cast<int>(FetchReply::Status::kFound) == 2);
static_assert(static_cast<int>(Mutation::Kind::kEmpty) == 2);
static_assert(static_cast<int>(ReadRequest::Kind::kSalvageGaps) == 7);
static_assert(static_cast<int>(Rejection::Reason::kCorrupt) == 13);
static_assert(static_cast<int>(SpaceLevel::kExhausted) == 3);

}  // namespace steadydisk
