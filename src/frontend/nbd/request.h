#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "base/result.h"
#include "frontend/nbd/protocol.h"
#include "volume/request_validation.h"
#include "volume/volume.h"

namespace steadydisk::nbd {

// What a client has negotiated.
struct Export {
  std::string name;
  std::unique_ptr<Volume> volume;  // Null if it had ended before a reload.
  bool has_structured_replies = false;
  std::vector<std::string> contexts;  // The selected metadata contexts. Their ids count from 1.
  DeviceGeometry geometry;            // As announced.
  bool is_background = false;
  // Without `volume`: the exports whose plain names the client has used, and their clean end.
  std::vector<ExportToken> ended_tokens;
  Callback<> on_clean_end;
};

struct Request {
  uint16_t flags = 0;
  Command command = Command::kRead;
  uint64_t cookie = 0;
  uint64_t offset = 0;
  uint32_t size = 0;
};

struct Failure {
  Status status;
  std::string message;
};

// Fails on a wrong magic number, after which the stream cannot be resynchronized.
Result<Request> decode_request(std::span<const std::byte> header);

// Returns nothing if `request` meets the preconditions of the export's Volume.
std::optional<Failure> validate_request(const Request& request, const Export& target);

}  // namespace steadydisk::nbd
