// The part of RequestQueue that makes the time of a large write of zeroes follow its data.
// See journal/sparse-ranges.md.

#include <algorithm>

#include "base/rare_path.h"
#include "gateway/export/request_queue.h"
#include "group/layout.h"

namespace steadydisk {
namespace {

// The trims of a smaller range take no longer than a query.
constexpr uint64_t kMinQueriedBytes = 16 * kExtentRowSize;
// The nodes pace the query, and may refuse it.
constexpr Duration kMaxHoldTime = 5ms;

uint64_t get_row_offset(uint64_t offset) { return offset - offset % kExtentRowSize; }

}  // namespace

bool RequestQueue::can_query_holes() const {
  return std::ranges::none_of(groups_, [](const auto& group) { return !!group->get_origin(); });
}

// Every earlier write to `unsplit` has ended before the query starts, and every later one waits for
// `request`. So a hole in the answer is still a hole when its trim would take effect.
bool RequestQueue::should_query_holes(const Request& request) const {
  const Interval rest = request.unsplit;
  if (rest.end - rest.begin < kMinQueriedBytes || !request.is_write() || !is_serving_ ||
      is_hole_query_pending_ || !can_query_holes()) {
    return false;
  }
  for (auto earlier = requests_.begin(); &*earlier != &request; ++earlier) {
    if (earlier->is_write() && earlier->offset < rest.end && rest.begin < earlier->end_offset) {
      return false;
    }
  }
  return true;
}

// Otherwise a whole window of trims would precede the answer. Later queries hold no trim.
void RequestQueue::hold_for_hole_query(std::list<Request>::iterator zeroing) {
  held_writes_.push_back(zeroing);
  hole_query_timer_.start(kMaxHoldTime, [this] { dispatch_pieces(flows_[kZeroingFlow]); });
  query_holes(*zeroing);
}

void RequestQueue::query_holes(Request& zeroing) {
  is_hole_query_pending_ = zeroing.awaits_hole_query = true;
  const Interval rest = zeroing.unsplit;
  const Interval range{
      get_row_offset(rest.begin),
      std::min(get_row_offset(rest.end), rest.begin - rest.begin % kSegmentSize + kSegmentSize)};
  const Instant now = context_.pool.get_time();
  const auto query =
      requests_.insert(requests_.end(), Request{{.client = &lifetime_,
                                                 .offset = range.begin,
                                                 .end_offset = range.end,
                                                 .on_done = VolumeRequest::QueryCallback(
                                                     [this](const Result<Volume::Changes>& answer) {
                                                       skip_holes(answer);
                                                       dispatch_pieces(flows_[kZeroingFlow]);
                                                     }),
                                                 .kind = ReadRequest::Kind::kChanges,
                                                 .is_background = true,
                                                 .times = {now, now},
                                                 .answered_end_offset = range.end}});
  query->layout = layout_;
  query->unsplit = range;
  admit_request(query, now);  // The volume's limits count only its clients' requests.
}

// A fence, and the writes behind it, must not wait for the query.
void RequestQueue::cancel_hole_query() {
  if (is_hole_query_pending_) {
    cancel_requests(lifetime_);
    lifetime_.reset();
    skip_holes(make_error(ErrorCode::kUnavailable, "the hole query was cancelled"));
  }
}

// The last row is always trimmed, so the request ends through its pieces.
void RequestQueue::skip_holes(const Result<Volume::Changes>& answer) {
  is_hole_query_pending_ = false;
  hole_query_timer_.cancel();
  const auto zeroing = std::ranges::find_if(requests_, &Request::awaits_hole_query);
  if (zeroing == requests_.end()) {
    return;
  }
  zeroing->awaits_hole_query = false;
  if (!answer || zeroing->is_split()) {
    return;
  }
  Interval& rest = zeroing->unsplit;
  uint64_t hole_end = std::min(answer->end_offset, rest.end - 1);
  for (const Interval& data : answer->data_bytes.get_intervals()) {
    hole_end = data.end > rest.begin ? std::min(hole_end, data.begin) : hole_end;
  }
  if (get_row_offset(hole_end) > rest.begin) {
    count_rare_path<"gateway.holes_skipped">();
    rest.begin = get_row_offset(hole_end);
  }
}

}  // namespace steadydisk
