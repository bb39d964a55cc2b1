#pragma once

#include <optional>
#include <vector>

#include "wire/peer_messages.h"

// Messages that secure a late write with a group's spare, and recover it after a restart. See
// docs/replication.md.
namespace steadydisk {

// From the primary to the spare. Without an entry, it only releases the committed ones.
struct SpareAppend {
  PeerHeader header;
  Term term = 0;
  LogPosition commit_position;
  std::vector<Member> voters;
  LogPosition previous;
  std::optional<LogEntry> entry;

  STEADYDISK_FIELDS(header, term, commit_position, voters, previous, entry)
  static FormatVersion get_min_version() { return 2; }
};

// From the primary to a backup, after the entries through `index`.
struct HedgeRequest {
  PeerHeader header;
  Term term = 0;
  uint32_t round = 0;  // Raised when a backup restarts, so that its earlier replies are ignored.
  LogIndex index = 0;

  STEADYDISK_FIELDS(header, term, round, index)
  static FormatVersion get_min_version() { return 2; }
};

// Answers a HedgeRequest or a SpareAppend.
struct HedgeReply {
  enum class Status : uint8_t {
    kReceived,  // The backup's log matches through `index`, in memory.
    kDurable,   // It matches durably, and a backup's hedged position is durable too.
    kRefused,   // The spare has not stored the entry. `term` is its promise.
  };

  PeerHeader header;
  Term term = 0;
  uint32_t round = 0;  // Zero from the spare.
  Status status = Status::kRefused;
  LogIndex index = 0;
  uint32_t device_us = 0;  // How long a kDurable waited for the device.

  STEADYDISK_FIELDS(header, term, round, status, index, device_us)
  static FormatVersion get_min_version() { return 2; }
};

// From a restarted voter. The spare durably promises `term` before it answers.
struct SealRequest {
  PeerHeader header;
  uint64_t nonce = 0;
  Term term = 0;

  STEADYDISK_FIELDS(header, nonce, term)
  static FormatVersion get_min_version() { return 2; }
};

// Whether a spare still has every entry and promise that it has made durable.
enum class SpareIntegrity : uint8_t {
  kUnverified,  // It has restarted, and awaits the manager's record of its store.
  kIntact,
  kDamaged,  // Its store was rolled back, or its journal ended in a damaged record.
};

struct SealReply {
  PeerHeader header;
  uint64_t nonce = 0;
  Term term = 0;  // Of the request.
  SpareIntegrity integrity = SpareIntegrity::kUnverified;
  LogPosition last_position;      // Zero if the spare has no entry.
  LogPosition readable_position;  // Of the entry before its first unreadable one, or zero.

  STEADYDISK_FIELDS(header, nonce, term, integrity, last_position, readable_position)
  static FormatVersion get_min_version() { return 2; }
};

// From a sealed spare to a voter whose log ends below `last_position`, the spare's. `entry` has no
// data if it is unreadable. A voter also answers a candidate's LogPositionReply with it.
struct SpareOffer {
  PeerHeader header;
  LogPosition last_position;
  LogPosition previous;
  LogEntry entry;

  STEADYDISK_FIELDS(header, last_position, previous, entry)
  static FormatVersion get_min_version() { return 2; }
};

// From a spare that holds entries, to each voter.
struct LogPositionQuery {
  PeerHeader header;

  STEADYDISK_FIELDS(header)
};

// A candidate also sends it unasked, to a voter with a better log. Release 0.3.0 ignores that.
struct LogPositionReply {
  PeerHeader header;
  LogPosition last_position;
  LogPosition release_position;  // It has committed, and the spare may drop the entries through it.

  STEADYDISK_FIELDS(header, last_position, release_position)
};

// From any member that has restarted with `entry` suspended. Only the blocks that match their
// checksums are intact.
struct PartialEntry {
  PeerHeader header;
  bool is_from_spare = false;
  LogPosition hedged_position;  // Of a voter, at its restart.
  LogEntry entry;

  STEADYDISK_FIELDS(header, is_from_spare, hedged_position, entry)
  static FormatVersion get_min_version() { return 2; }
};

}  // namespace steadydisk
