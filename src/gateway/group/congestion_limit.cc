#include "gateway/group/congestion_limit.h"

namespace steadydisk {

CongestionLimit::Charge::Charge(Flow& flow, size_t size, Instant now)
    : flow_(flow), size_(std::max(size, kMinPieceBytes)), start_time_(now) {
  flow.limit_.flow_count_ += flow.bytes_ == 0 ? 1 : 0;
  flow.bytes_ += size_;
}

CongestionLimit::Charge::~Charge() {
  CongestionLimit& limit = flow_.limit_;
  flow_.bytes_ -= size_;
  if (flow_.bytes_ == 0 && --limit.flow_count_ == 0) {
    limit.bytes_ = std::min(limit.bytes_, kInitialBytes);
  }
}

void CongestionLimit::Charge::record_completion(Instant now) const {
  size_t& bytes = flow_.limit_.bytes_;
  const double excess = std::chrono::duration<double>(now - start_time_) / kTargetLatency - 1;
  const auto size = static_cast<double>(size_);
  if (excess > 0) {
    bytes = std::max(bytes - static_cast<size_t>(std::min(excess, 1.0) * size / 2), kMinBytes);
  } else if (bytes < kInitialBytes || !flow_.has_capacity()) {
    bytes += static_cast<size_t>(-excess * size);
  }
}

}  // namespace steadydisk
