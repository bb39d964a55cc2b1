#include "cli/job_batch.h"

#include <algorithm>
#include <map>
#include <string>
#include <thread>

#include "cli/output.h"
#include "cli/progress_line.h"
#include "config/units.h"

namespace steadydisk {
namespace {

constexpr Duration kMinPollInterval = 10ms;
constexpr Duration kMaxPollInterval = 500ms;
constexpr int kElapsedTimeDivisor = 20;

uint64_t count_finished_jobs(const proto::JobBatch& batch) {
  return batch.succeeded_count() + batch.failed_count();
}

// Empty if nothing delays the jobs.
std::string describe_delay(const proto::JobListing& listing) {
  if (listing.worker_count() == 0) {
    return "no worker is connected";
  }
  for (const proto::JobInfo& job : listing.jobs()) {
    if (job.failure_count() > 0) {
      return fmt::format("{} is being retried: {}", job.subject(), job.last_error());
    }
    if (!job.last_error().empty()) {
      return fmt::format("{}: {}", job.subject(), job.last_error());
    }
  }
  return "";
}

void show_progress(const proto::JobListing& listing, ProgressLine& line) {
  constexpr uint64_t kStepsPerJob = 1000;
  uint64_t done_steps = count_finished_jobs(listing.batch()) * kStepsPerJob;
  for (const proto::JobInfo& job : listing.jobs()) {
    done_steps += static_cast<uint64_t>(job.done_fraction() * kStepsPerJob);
  }
  line(listing.batch().kind(), done_steps, listing.batch().job_count() * kStepsPerJob);
}

}  // namespace

Result<proto::JobBatch> wait_for_batch(const CommandContext& context, uint64_t batch_id) {
  proto::AdminRequest request;
  request.mutable_list_jobs()->set_batch_id(batch_id);
  const Instant start_time = std::chrono::steady_clock::now();
  ProgressLine line;
  std::string shown_delay;
  while (true) {
    const Result<proto::AdminReply> reply = context.send_request(request);
    if (!reply && reply.error().code != ErrorCode::kUnavailable) {
      return tl::unexpected(reply.error());
    }
    if (reply) {
      const proto::JobBatch& batch = reply->job_listing().batch();
      if (count_finished_jobs(batch) >= batch.job_count()) {
        return batch;
      }
      show_progress(reply->job_listing(), line);
    }
    const std::string delay = reply ? describe_delay(reply->job_listing()) : reply.error().message;
    if (!delay.empty() && delay != shown_delay) {
      fmt::print(stderr, "waiting for batch {}: {}\n", batch_id, delay);
    }
    shown_delay = delay;
    std::this_thread::sleep_for(
        std::clamp<Duration>((std::chrono::steady_clock::now() - start_time) / kElapsedTimeDivisor,
                             kMinPollInterval, kMaxPollInterval));
  }
}

void print_warnings(const proto::JobBatch& batch) {
  for (const std::string& warning : batch.warnings()) {
    fmt::print(stderr, "warning: {}\n", warning);
  }
}

Result<> print_finished_batch(const CommandContext& context, const proto::JobBatch& batch) {
  print_warnings(batch);
  const proto::JobTotals& totals = batch.totals();
  if (context.is_json) {
    print_json(convert_to_json(batch));
  } else {
    std::map<std::string, std::string> verbs = {{"backup", "created"},
                                                {"restore", "restored"},
                                                {"verify", "verified"},
                                                {"prune", "removed"}};
    fmt::print("{} {} backup{} ({})\n", verbs[batch.kind()], totals.backup_count(),
               totals.backup_count() == 1 ? "" : "s", format_size(totals.data_bytes()));
    if (totals.refused_object_count() > 0) {
      fmt::print("{} objects are locked, and remain for a later prune\n",
                 totals.refused_object_count());
    }
  }
  if (batch.failed_count() == 0) {
    return {};
  }
  return make_error(static_cast<ErrorCode>(batch.first_error_code()), "{} of {} jobs failed:\n  {}",
                    batch.failed_count(), batch.job_count(), fmt::join(batch.errors(), "\n  "));
}

}  // namespace steadydisk
