#include "io/device_range.h"

#include "base/check.h"

namespace steadydisk {

DeviceRange::DeviceRange(Device& device, DeviceSpan range) : device_(device), range_(range) {
  STEADYDISK_CHECK(range.offset % kDeviceBlockSize == 0 && range.get_end() <= device.get_size(),
                   "offset={} size={} device_size={}", range.offset, range.size, device.get_size());
}

void DeviceRange::read(uint64_t offset, Buffer destination, Completion on_done) {
  const uint64_t device_offset = translate_offset(offset, destination.size());
  device_.read(device_offset, std::move(destination), std::move(on_done));
}

void DeviceRange::write(uint64_t offset, BufferList buffers, Durability durability,
                        Completion on_done) {
  uint64_t size = 0;
  for (const Buffer& buffer : buffers) {
    size += buffer.size();
  }
  device_.write(translate_offset(offset, size), std::move(buffers), durability, std::move(on_done));
}

uint64_t DeviceRange::translate_offset(uint64_t offset, uint64_t size) const {
  STEADYDISK_CHECK(size <= range_.size && offset <= range_.size - size,
                   "offset={} size={} range_size={}", offset, size, range_.size);
  return range_.offset + offset;
}

}  // namespace steadydisk
