#include "backup/request_window.h"

#include <algorithm>

namespace steadydisk::backup {
namespace {

// With the pieces of large reads, this stays below a replica's limit on background reads.
constexpr size_t kMaxEntryCount = 64;
constexpr uint64_t kMaxMemoryBytes = 8 << 20;

Buffer concatenate_buffers(const std::vector<Buffer>& buffers, size_t size) {
  Buffer whole = Buffer::allocate(size);
  std::byte* destination = whole.data();
  for (const Buffer& buffer : buffers) {
    destination = std::ranges::copy(buffer.get_bytes(), destination).out;
  }
  return whole;
}

}  // namespace

Result<> RequestWindow::read_range(const std::vector<Volume*>& sources, Interval bytes,
                                   const Consumer& consumer) {
  Result<> result;
  while (result && bytes.begin < bytes.end) {
    const uint64_t size = sources.empty() ? bytes.end - bytes.begin
                                          : std::min(bytes.end - bytes.begin, kMaxRecordBytes);
    const auto entry =
        std::make_shared<Entry>(Entry{.bytes = {bytes.begin, bytes.begin + size},
                                      .memory_bytes = size * sources.size(),
                                      .pending_count = sources.size(),
                                      .contents = std::vector<Buffer>(sources.size()),
                                      .consumer = consumer});
    for (size_t index = 0; index < sources.size(); ++index) {
      sources[index]->read(bytes.begin, size,
                           [&client = client_, entry, index, size](const auto& buffers) {
                             if (buffers) {
                               entry->contents[index] = concatenate_buffers(*buffers, size);
                             } else {
                               entry->result = tl::unexpected(buffers.error());
                             }
                             --entry->pending_count;
                             client.notify_waiter();
                           },
                           {.is_background = true});
    }
    bytes.begin += size;
    result = add_entry(entry);
  }
  return result;
}

Result<> RequestWindow::write_record(Volume& destination, const StreamRecord& record) {
  const auto entry = std::make_shared<Entry>(
      Entry{.bytes = record.bytes, .memory_bytes = record.data.size(), .pending_count = 1});
  const auto on_done = [&client = client_, entry](Result<> result) {
    entry->result = std::move(result);
    entry->pending_count = 0;
    client.notify_waiter();
  };
  if (record.data.empty()) {
    destination.write_zeroes(record.bytes.begin, record.bytes.end - record.bytes.begin, on_done);
  } else {
    destination.write(record.bytes.begin, record.data, on_done);
  }
  return add_entry(entry);
}

Result<> RequestWindow::finish_requests() {
  Result<> result;
  while (result && !entries_.empty()) {
    result = retire_entry();
  }
  return result;
}

Result<> RequestWindow::add_entry(std::shared_ptr<Entry> entry) {
  memory_bytes_ += entry->memory_bytes;
  entries_.push_back(std::move(entry));
  Result<> result;
  while (result && (entries_.size() >= kMaxEntryCount || memory_bytes_ >= kMaxMemoryBytes)) {
    result = retire_entry();
  }
  return result;
}

Result<> RequestWindow::retire_entry() {
  const std::shared_ptr<Entry> entry = std::move(entries_.front());
  entries_.pop_front();
  client_.wait_until([&] { return entry->pending_count == 0; });
  memory_bytes_ -= entry->memory_bytes;
  if (!entry->result) {
    return entry->result;
  }
  retired_offset_ = entry->bytes.end;
  return entry->consumer ? entry->consumer(entry->bytes, entry->contents) : Result<>();
}

}  // namespace steadydisk::backup
