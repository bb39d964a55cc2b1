#pragma once

#include <map>
#include <set>
#include <string>
#include <string_view>

#include "control/control.pb.h"
#include "control/late_write_history.h"
#include "gateway/metrics/write_trace.h"
#include "io/event_loop.h"

namespace steadydisk {

// Makes one record and one log line a second for each volume and cause, so no volume displaces
// another's.
class LateWriteLog {
 public:
  explicit LateWriteLog(EventLoop& loop) : loop_(loop) {}

  void add_write(const CompletedWrite& write, const LatencyCause& cause);
  // Moves a bounded number of the records that the manager lacks into `heartbeat`.
  void fill_heartbeat(proto::GatewayHeartbeat& heartbeat);
  // For a new connection to a manager.
  void mark_all_unreported();

 private:
  struct VolumeLog {
    explicit VolumeLog(EventLoop& loop) : timer(loop) {}

    std::map<std::string_view, proto::LateWrite> open_records;  // By cause.
    LateWriteHistory history;
    bool has_open_record = false;
    Timer timer;  // Closes the open records, and then expires this object.
  };

  void close_records(const std::string& name);

  EventLoop& loop_;
  std::map<std::string, VolumeLog> volumes_;
  std::set<std::string> unreported_names_;
  std::string last_reported_name_;
};

}  // namespace steadydisk
