#pragma once

#include <cstdint>
#include <memory>
#include <string>
#include <vector>

#include "base/buffer.h"
#include "base/callback.h"
#include "base/client_address.h"
#include "base/interval_set.h"
#include "base/result.h"
#include "base/time.h"

// The interface between the gateway and its front ends, such as NBD.
namespace steadydisk {

inline constexpr uint32_t kSectorSize = 512;
inline constexpr uint32_t kMaxRequestBytes = 32 << 20;

// One client connection's handle on a volume or snapshot.
//
// Ranges are nonempty, sector-aligned and inside the volume; reads and writes have at most
// kMaxRequestBytes. Requests wait while a quorum is missing. A completed write is durable, and
// visible through every handle. Errors are kNoSpace, kFenced (the attachment has ended), kNotFound
// (the snapshot was deleted) and kCorruption (no copy is intact). Callbacks never run inside the
// call. Destroying the handle, which a callback may do, cancels its callbacks; none of its writes
// then takes effect after an overlapping write that is issued later.
class Volume {
 public:
  virtual ~Volume() = default;

  virtual uint64_t get_size() const = 0;
  virtual bool is_read_only() const = 0;

  // Call once, after hold_base(), for a client that would open the name again if it lost this
  // handle. Fails if it may be the client of an earlier attachment or snapshot with the same name,
  // and the handle must then be destroyed.
  virtual Result<> register_client(const ClientAddress& /*address*/) { return {}; }
  // Call after register_client(), and answer the client only once it returns true: a successor of
  // this process then knows the client. After false, repeat the call from `on_progress`.
  virtual bool poll_client_saved(Callback<> /*on_progress*/) { return true; }
  enum class ClientEnd : uint8_t {
    kClean,   // The client has announced that it will not reconnect.
    kClosed,  // It has only closed its socket, as a proxy also does.
  };
  // The client has ended the connection itself.
  virtual void record_client_end(ClientEnd /*end*/) {}

  // Tells when the client may have sent the next request, for the metrics of its latency.
  virtual void set_next_arrival_time(Instant /*time*/) {}
  // The result is the concatenation of the buffers.
  virtual void read(uint64_t offset, uint32_t size,
                    Callback<Result<std::vector<Buffer>>> on_done) = 0;
  virtual void write(uint64_t offset, Buffer data, Callback<Result<>> on_done) = 0;
  // Makes the range read as zero, and frees its whole blocks.
  virtual void write_zeroes(uint64_t offset, uint64_t size, Callback<Result<>> on_done) = 0;

  struct Allocation {
    uint64_t end_offset = 0;  // The answer covers the request only up to here, and is not empty.
    IntervalSet data_bytes;   // Volume offsets. All other bytes are holes and read as zero.
  };
  virtual void query_allocation(uint64_t offset, uint64_t size,
                                Callback<Result<Allocation>> on_done) = 0;

  // Makes this handle's later reads background work, which yields to every other request.
  virtual void set_background() = 0;

  // The snapshots that query_changes() accepts: the exported ones that are older than this one.
  virtual std::vector<std::string> list_base_names() const = 0;
  // Protects a base from deletion while the handle exists. If it is deleted by force, its name does
  // not come to mean a later snapshot.
  virtual void hold_base(const std::string& base_name) = 0;
  struct Changes {
    uint64_t end_offset = 0;    // As in Allocation.
    IntervalSet changed_bytes;  // Written or trimmed since the base, whatever their contents.
    IntervalSet data_bytes;     // The changed bytes that are not holes.
  };
  // Background work. An empty `base_name` stands for the empty volume. Fails with kNotFound if the
  // base is not in list_base_names().
  virtual void query_changes(const std::string& base_name, uint64_t offset, uint64_t size,
                             Callback<Result<Changes>> on_done) = 0;
  // For a snapshot: the versions that neither another snapshot nor the volume shares.
  virtual void query_exclusive_versions(uint64_t offset, uint64_t size,
                                        Callback<Result<Changes>> on_done) = 0;
};

class VolumeDirectory {
 public:
  virtual ~VolumeDirectory() = default;

  // "VOLUME" and "VOLUME@SNAPSHOT", with ":TOKEN" where the plain name is refused.
  virtual std::vector<std::string> list_names() const = 0;
  // `name` may have a token. Fails with kNotFound. The handle must not outlive the directory.
  virtual Result<std::unique_ptr<Volume>> open_volume(const std::string& name) = 0;
  // Admits the former clients of the export, and of a volume's snapshots. Fails with kNotFound.
  virtual Result<> forget_clients(const std::string& name) {
    return open_volume(name).map([](const auto&) {});
  }
};

}  // namespace steadydisk
