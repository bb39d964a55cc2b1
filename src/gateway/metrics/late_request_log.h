#pragma once

#include <map>
#include <set>
#include <string>
#include <string_view>

#include "control/control.pb.h"
#include "control/late_request_history.h"
#include "gateway/metrics/request_trace.h"
#include "io/event_loop.h"

namespace steadydisk {

// Makes one record and one log line a second for each volume and cause, so no volume displaces
// another's.
class LateRequestLog {
 public:
  // `operation` names the requests in log lines.
  LateRequestLog(EventLoop& loop, const char* operation) : loop_(loop), operation_(operation) {}

  // Returns the request's record if it is the slowest that the record counts, and otherwise null.
  proto::LateWrite* add_request(const CompletedRequest& request, GroupId group_id,
                                const LatencyCause& cause);
  // Appends the records that the manager lacks, at a bounded rate. Call for each heartbeat.
  void report_records(google::protobuf::RepeatedPtrField<proto::LateWrite>& records);
  // For a new connection to a manager.
  void mark_all_unreported();

 private:
  struct VolumeLog {
    explicit VolumeLog(EventLoop& loop) : timer(loop) {}

    std::map<std::string_view, proto::LateWrite> open_records;  // By cause.
    LateRequestHistory history;
    bool has_open_record = false;
    Timer timer;  // Closes the open records, and then expires this object.
  };

  void close_records(const std::string& name);

  EventLoop& loop_;
  const char* operation_;
  std::map<std::string, VolumeLog> volumes_;
  std::set<std::string> unreported_names_;
  std::string last_reported_name_;
  int spent_record_count_ = 0;  // Reported, and not yet covered by the rate.
};

}  // namespace steadydisk
