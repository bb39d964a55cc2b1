#include "store/persistence/checkpoint_format.h"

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

bool CheckpointPage::is_intact() const {
  const PageHeader header = read_page_header(bytes_);
  return header.hash == hash_page(bytes_) && header.payload_size <= kPagePayloadSize;
}

uint64_t CheckpointPage::get_hash() const { return read_page_header(bytes_).hash; }

uint64_t CheckpointPage::get_previous_hash() const {
  return read_page_header(bytes_).previous_hash;
}

std::span<const std::byte> CheckpointPage::get_payload() const {
  return bytes_.subspan(sizeof(PageHeader),
                        std::min<size_t>(read_page_header(bytes_).payload_size, kPagePayloadSize));
}

std::optional<PassMark> CheckpointPage::get_start_mark() const {
  const PageHeader header = read_page_header(bytes_);
  return header.starts_checkpoint != 0 ? std::optional(header.start_mark) : std::nullopt;
}

bool PageChain::append_page(const CheckpointPage& page) {
  const bool is_chained = ends_with(page.get_previous_hash());
  last_page_hash_ = page.get_hash();
  return is_chained;
}

}  // namespace steadydisk
