#include "base/interval_set.h"

#include <algorithm>

namespace steadydisk {

IntervalSet::IntervalSet(std::initializer_list<Interval> intervals) {
  for (const Interval& interval : intervals) {
    insert(interval);
  }
}

void IntervalSet::insert(Interval interval) {
  if (interval.begin >= interval.end) {
    return;
  }
  const auto first = std::ranges::lower_bound(intervals_, interval.begin, {}, &Interval::end);
  const auto last = std::ranges::upper_bound(intervals_, interval.end, {}, &Interval::begin);
  if (first != last) {
    interval = {std::min(interval.begin, first->begin), std::max(interval.end, (last - 1)->end)};
  }
  intervals_.insert(intervals_.erase(first, last), interval);
}

void IntervalSet::erase(Interval interval) {
  if (!intersects(interval)) {
    return;
  }
  const auto first = std::ranges::upper_bound(intervals_, interval.begin, {}, &Interval::end);
  const auto last = std::ranges::lower_bound(intervals_, interval.end, {}, &Interval::begin);
  const Interval prefix{first->begin, interval.begin};
  const Interval suffix{interval.end, (last - 1)->end};
  intervals_.erase(first, last);
  insert(prefix);
  insert(suffix);
}

void IntervalSet::erase_all(const IntervalSet& other) {
  for (const Interval& interval : other.intervals_) {
    erase(interval);
  }
}

bool IntervalSet::contains_all(const IntervalSet& other) const {
  return get_intersection(other) == other;
}

bool IntervalSet::intersects(Interval interval) const {
  const auto first = std::ranges::upper_bound(intervals_, interval.begin, {}, &Interval::end);
  return interval.begin < interval.end && first != intervals_.end() && first->begin < interval.end;
}

IntervalSet IntervalSet::get_intersection(const IntervalSet& other) const {
  IntervalSet difference = *this;
  difference.erase_all(other);
  IntervalSet intersection = *this;
  intersection.erase_all(difference);
  return intersection;
}

bool IntervalSet::is_valid() const {
  for (size_t index = 0; index < intervals_.size(); ++index) {
    if (intervals_[index].begin >= intervals_[index].end ||
        (index > 0 && intervals_[index - 1].end >= intervals_[index].begin)) {
      return false;
    }
  }
  return true;
}

}  // namespace steadydisk
