#include "store/checkpoint_format.h"

#include <algorithm>
#include <cstring>

namespace steadydisk {
namespace {

struct PageHeader {
  uint64_t hash;  // Of the rest of the page.
  uint64_t previous_hash;
  uint32_t payload_size;
  uint32_t starts_checkpoint;
  PassMark start_mark;
};
static_assert(sizeof(PageHeader) + kPagePayloadSize == kBlockSize);

uint64_t hash_page(std::span<const std::byte> page) {
  return compute_hash(page.subspan(sizeof(PageHeader::hash)));
}

PageHeader read_page_header(std::span<const std::byte> page) {
  PageHeader header{};
  std::memcpy(static_cast<void*>(&header), page.data(), sizeof(header));
  return header;
}

}  // namespace

Buffer encode_pages(std::span<const std::byte> payload, std::optional<PassMark> start_mark,
                    uint64_t& last_page_hash) {
  Buffer pages = Buffer::allocate_zeroed(count_pages(payload.size()) * kBlockSize);
  for (size_t offset = 0; offset < pages.size(); offset += kBlockSize) {
    const auto page = pages.get_bytes().subspan(offset, kBlockSize);
    const PageHeader header{0, last_page_hash,
                            static_cast<uint32_t>(std::min(payload.size(), kPagePayloadSize)),
                            start_mark && offset == 0, start_mark.value_or(PassMark{})};
    std::memcpy(page.data(), &header, sizeof(header));
    std::memcpy(&page[sizeof(header)], payload.data(), header.payload_size);
    payload = payload.subspan(header.payload_size);
    last_page_hash = hash_page(page);
    std::memcpy(page.data(), &last_page_hash, sizeof(last_page_hash));
  }
  return pages;
}

bool PageChain::verify_page(std::span<const std::byte> page) {
  const PageHeader header = read_page_header(page);
  const bool is_chained = ends_with(header.previous_hash);
  last_page_hash_ = header.hash;
  return is_chained && header.hash == hash_page(page) && header.payload_size <= kPagePayloadSize;
}

Result<> CheckpointReader::replay_pages(std::span<const std::byte> pages) {
  for (size_t offset = 0; offset < pages.size(); offset += kBlockSize, ++position_) {
    const auto page = pages.subspan(offset, kBlockSize);
    if (!chain_.verify_page(page)) {
      return make_error(ErrorCode::kCorruption, "the checkpoint page at position={} is damaged",
                        position_);
    }
    const PageHeader header = read_page_header(page);
    if (header.starts_checkpoint != 0) {
      replay_starts_.add_checkpoint(position_, header.start_mark);
    }
    const auto payload = page.subspan(sizeof(header), header.payload_size);
    unparsed_bytes_.insert(unparsed_bytes_.end(), payload.begin(), payload.end());
  }

  std::span<const std::byte> rest = unparsed_bytes_;
  FrameSize size = 0;
  while (Decoder(rest).decode(size) && size <= rest.size() - sizeof(size)) {
    if (!state_.replay_changes(rest.subspan(sizeof(size), size))) {
      return make_error(ErrorCode::kCorruption,
                        "the checkpoint log has a malformed change before position={}", position_);
    }
    rest = rest.subspan(sizeof(size) + size);
  }
  unparsed_bytes_.erase(unparsed_bytes_.begin(), unparsed_bytes_.end() - std::ssize(rest));
  return {};
}

Result<> CheckpointReader::check_end(uint64_t expected_last_page_hash) const {
  if (!unparsed_bytes_.empty() || !chain_.ends_with(expected_last_page_hash)) {
    return make_error(ErrorCode::kCorruption,
                      "the checkpoint log does not end at position={} as the superblock states",
                      position_);
  }
  return {};
}

}  // namespace steadydisk
