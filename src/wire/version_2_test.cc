#include "wire/version_2.h"

#include <gtest/gtest.h>

#include <limits>

#include "wire/frame.h"

namespace steadydisk {
namespace {

using Purpose = version_2::ProbeRequest::Purpose;
using Status = FetchReply::Status;
using version_2::ProbeReply;
using version_2::ProbeRequest;

constexpr PeerHeader kHeader{1, 2, {3, 4}};
constexpr LogPosition kLastPosition{6, 30};
constexpr LogPosition kCommitPosition{5, 20};
constexpr LogPosition kFloorPosition{4, 10};

std::vector<std::byte> encode_value(const auto& value, FormatVersion version) {
  std::vector<std::byte> bytes;
  Encoder encoder(bytes, version);
  encoder.encode(value);
  if (const Buffer* payload = encoder.get_payload()) {
    bytes.insert(bytes.end(), payload->data(), payload->data() + payload->size());
  }
  return bytes;
}

// `message` is sent as the bytes of `released_message`, and those bytes are received as `message`.
void expect_translation(const Message& message, const version_2::Message& released_message) {
  SCOPED_TRACE(message.index());
  std::vector<std::byte> frame;
  const Buffer payload = encode_frame(message, frame, 2);
  frame.insert(frame.end(), payload.data(), payload.data() + payload.size());
  EXPECT_EQ(std::vector(frame.begin() + sizeof(FrameHeader), frame.end()),
            encode_value(released_message, 2));
  std::span<const std::byte> input = frame;
  Message parsed;
  ASSERT_TRUE(FrameParser().parse_message(input, parsed).value_or(false));
  EXPECT_EQ(encode_value(parsed, kNewestVersion), encode_value(message, kNewestVersion));
}

TEST(Version2Test, TranslatesEachQuery) {
  const std::vector<LogPosition> terms = {kFloorPosition};
  expect_translation(PreVoteRequest{kHeader, 7}, ProbeRequest{kHeader, Purpose::kPreVote, 7});
  expect_translation(RestartQuery{kHeader, 2, 9},
                     ProbeRequest{kHeader, Purpose::kRestart, 2, 0, {}, 9});
  expect_translation(FillQuery{kHeader, 7, 20, terms},
                     ProbeRequest{kHeader, Purpose::kFill, 7, 20, terms});
  expect_translation(HeldIndexQuery{kHeader, 20, terms},
                     ProbeRequest{kHeader, Purpose::kFill, 2, 20, terms, 1});
  expect_translation(LogPositionQuery{kHeader}, ProbeRequest{kHeader, Purpose::kFill});
}

TEST(Version2Test, TranslatesTheStateOfAVoter) {
  const Membership membership{.generation = 3, .voters = {{1, 1}, {2, 2}, {3, 3}}};
  for (const int flag_index : {0, 1, 2}) {
    const bool is_primary = flag_index == 0;
    const bool can_vote = flag_index == 1;
    ProbeReply released{.header = kHeader,
                        .purpose = Purpose::kPreVote,
                        .nonce = 7,
                        .promised_term = 8,
                        .is_primary = is_primary,
                        .can_vote = can_vote,
                        .last_position = kLastPosition,
                        .vote_floor = kFloorPosition,
                        .membership = membership};
    expect_translation(PreVoteReply{kHeader, 7, 8, is_primary, can_vote, kLastPosition,
                                    kFloorPosition, membership},
                       released);
    released.purpose = Purpose::kRestart;
    released.is_rolled_back = flag_index == 2;
    released.commit_position = kCommitPosition;
    released.hedged_position = LogPosition{6, 29};
    expect_translation(
        RestartReply{kHeader, 7, 8, is_primary, can_vote, released.is_rolled_back, kLastPosition,
                     kCommitPosition, kFloorPosition, membership, released.hedged_position},
        released);
  }
}

TEST(Version2Test, NonceSelectsTheReplyToAFillProbe) {
  const IntervalSet gaps{{3, 5}};
  ProbeReply released{.header = kHeader,
                      .purpose = Purpose::kFill,
                      .nonce = 7,
                      .commit_position = kCommitPosition,
                      .gaps = gaps};
  expect_translation(FillReply{kHeader, 7, kCommitPosition, gaps}, released);
  released.nonce = 2;
  expect_translation(HeldIndexReply{kHeader, kCommitPosition, gaps}, released);
  released.nonce = 0;
  released.gaps = {};
  released.last_position = kLastPosition;
  expect_translation(LogPositionReply{kHeader, kLastPosition, kCommitPosition}, released);
}

TEST(Version2Test, RefusesAnUnknownPurpose) {
  EXPECT_FALSE(version_2::upgrade_message(ProbeRequest{kHeader, Purpose{3}}));
  EXPECT_FALSE(version_2::upgrade_message(ProbeReply{kHeader, Purpose{3}}));
}

TEST(Version2Test, TranslatesEachFetchStatus) {
  expect_translation(FetchReply{kHeader, 7, Status::kBusy}, version_2::FetchReply{kHeader, 7});
  const VersionBatch batch{.versions = {{{1, 1}, 9}}, .data = Buffer::allocate_zeroed(kBlockSize)};
  const std::vector<BlockVersion> corrupt_versions = {{{2, 1}, 9}};
  for (const bool is_former_holder : {false, true}) {
    expect_translation(FetchReply{kHeader, 7, Status::kMissing, kCommitPosition, is_former_holder},
                       version_2::FetchReply{.header = kHeader,
                                             .nonce = 7,
                                             .applied_position = kCommitPosition,
                                             .is_missing = true,
                                             .are_all_lost = is_former_holder});
    for (const bool are_all_lost : {false, true}) {
      expect_translation(
          FetchReply{kHeader, 7, Status::kFound, kCommitPosition, is_former_holder,
                     /*may_undo_write=*/false, 11, 12, batch, corrupt_versions, are_all_lost},
          version_2::FetchReply{kHeader, 7, kCommitPosition, 11, 12, batch, is_former_holder,
                                corrupt_versions, are_all_lost});
    }
  }
}

TEST(Version2Test, OfferWithoutALastPositionIsAPartialEntry) {
  constexpr uint64_t kMax = std::numeric_limits<uint64_t>::max();
  const LogEntry entry{kLastPosition, Mutation{.data = Buffer::allocate_zeroed(kBlockSize)}};
  const SpareOffer offer{kHeader, kLastPosition, kCommitPosition, entry};
  expect_translation(offer, offer);
  expect_translation(PartialEntry{kHeader, false, kFloorPosition, entry},
                     SpareOffer{kHeader, {}, kFloorPosition, entry});
  expect_translation(PartialEntry{kHeader, true, {}, entry},
                     SpareOffer{kHeader, {}, {kMax, kMax}, entry});
}

}  // namespace
}  // namespace steadydisk
