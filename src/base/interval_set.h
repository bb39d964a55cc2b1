#pragma once

#include <cstdint>
#include <initializer_list>
#include <vector>

#include "base/codec.h"

namespace steadydisk {

// The integers in [begin, end).
struct Interval {
  uint64_t begin = 0;
  uint64_t end = 0;

  STEADYDISK_FIELDS(begin, end)
  bool operator==(const Interval&) const = default;
};

// A set of integers, stored as sorted intervals that neither overlap nor touch.
class IntervalSet {
 public:
  IntervalSet() = default;
  IntervalSet(std::initializer_list<Interval> intervals);

  void insert(Interval interval);
  void erase(Interval interval);
  void erase_all(const IntervalSet& other);

  bool empty() const { return intervals_.empty(); }
  bool contains(uint64_t value) const { return intersects({value, value + 1}); }
  bool contains_all(const IntervalSet& other) const;
  bool intersects(Interval interval) const;
  IntervalSet get_intersection(const IntervalSet& other) const;
  const std::vector<Interval>& get_intervals() const { return intervals_; }

  // False if decoded input violates the class invariant.
  bool is_valid() const;

  bool operator==(const IntervalSet&) const = default;

 private:
  std::vector<Interval> intervals_;

 public:
  STEADYDISK_FIELDS(intervals_)
};

}  // namespace steadydisk
