#include "control/late_request_history.h"

#include <algorithm>
#include <utility>

namespace steadydisk {

void LateRequestHistory::add_record(const proto::LateWrite& write) {
  Record record{write.start_unix_us(), write.latency_us(), write.SerializeAsString()};
  const auto simultaneous =
      std::ranges::equal_range(records_, record.start_unix_us, {}, &Record::start_unix_us);
  if (std::ranges::count(simultaneous, record.encoding, &Record::encoding) > 0) {
    return;
  }
  const ptrdiff_t index = simultaneous.end() - records_.begin();
  records_.reserve(records_.size() + 1);  // Doubling would waste a quarter of the memory.
  records_.insert(records_.begin() + index, std::move(record));
  if (records_.size() <= kMaxRecordCount) {
    return;
  }
  const auto get_rank = [&](const Record& other) {
    const uint64_t age_us = static_cast<uint64_t>(records_.back().start_unix_us) -
                            static_cast<uint64_t>(other.start_unix_us);
    return std::cmp_greater(age_us, kRetention / 1us) ? 0 : other.latency_us;
  };
  records_.erase(std::ranges::min_element(records_.begin(), records_.end() - kMaxRecordCount / 2,
                                          {}, get_rank));
}

std::vector<proto::LateWrite> LateRequestHistory::list_records() const {
  std::vector<proto::LateWrite> writes(records_.size());
  for (size_t index = 0; index < records_.size(); ++index) {
    writes[index].ParseFromString(records_[index].encoding);
  }
  return writes;
}

void LateRequestHistory::report_records(
    google::protobuf::RepeatedPtrField<proto::LateWrite>& writes) {
  for (Record& record : records_) {
    if (!std::exchange(record.is_reported, true)) {
      writes.Add()->ParseFromString(record.encoding);
    }
  }
}

void LateRequestHistory::mark_all_unreported() {
  for (Record& record : records_) {
    record.is_reported = false;
  }
}

}  // namespace steadydisk
