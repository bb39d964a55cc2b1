#pragma once

#include <functional>
#include <string>

#include "manager/jobs/job_queue.h"
#include "manager/jobs/repository_table.h"
#include "manager/jobs/standby_table.h"

namespace steadydisk {

// The state of repositories and jobs for one period of leadership.
struct JobContext {
  const LeaderContext& leader;
  // Null if there is no such schedule.
  std::function<const proto::Schedule*(const std::string& name)> find_schedule;
  RepositoryTable repositories{leader};
  StandbyTable standbys{leader};
  JobQueue queue{leader};
};

}  // namespace steadydisk
