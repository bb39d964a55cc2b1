#include "etcd/etcd_store.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <spawn.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <filesystem>

#include "uring/uring_network.h"

namespace steadydisk {
namespace {

using Change = KeyValueStore::Change;
using Condition = KeyValueStore::Condition;
using Page = KeyValueStore::Page;
using Revision = KeyValueStore::Revision;

class EtcdStoreTest : public testing::Test {
 public:
  void SetUp() override {
    ASSERT_NE(mkdtemp(data_directory.data()), nullptr);
    {
      const auto client_listener = listen_silently();
      client_address = client_listener->get_address();
      peer_address = listen_silently()->get_address();
    }
    open_store({"http://" + client_address});
    start_etcd();
  }
  void TearDown() override {
    kill_etcd();
    std::filesystem::remove_all(data_directory);
  }

  // Accepts connections and never answers.
  std::unique_ptr<Listener> listen_silently() {
    return network
        .listen("127.0.0.1:0",
                [this](std::unique_ptr<Connection> connection) {
                  silent_connections.push_back(std::move(connection));
                })
        .value();
  }
  void open_store(std::vector<std::string> endpoints, Duration timeout = 10s) {
    store = open_etcd_store(*loop, {std::move(endpoints), timeout}).value();
  }
  // Returns once `store` can read from it.
  void start_etcd() {
    std::string command = fmt::format(
        "exec etcd --data-dir '{0}' --listen-client-urls http://{1} --advertise-client-urls "
        "http://{1} --listen-peer-urls http://{2} --initial-advertise-peer-urls http://{2} "
        "--initial-cluster default=http://{2} --heartbeat-interval 10 --election-timeout 100 "
        "--logger zap --log-level error",
        data_directory, client_address, peer_address);
    std::string shell = "/bin/sh";
    std::string option = "-c";
    const std::array<char*, 4> arguments{shell.data(), option.data(), command.data(), nullptr};
    ASSERT_EQ(posix_spawn(&etcd_pid, shell.c_str(), nullptr, nullptr, arguments.data(), environ),
              0);
    const Instant deadline = loop->get_time() + 60s;
    while (!read_range("a", "b")) {
      ASSERT_LT(loop->get_time(), deadline);
      run_for(20ms);
    }
  }
  void kill_etcd() {
    if (etcd_pid > 0) {
      kill(etcd_pid, SIGKILL);
      waitpid(std::exchange(etcd_pid, 0), nullptr, 0);
    }
  }

  void run_for(Duration duration) {
    loop->start_timer(loop->get_time() + duration, [this] { loop->stop(); });
    loop->run();
  }
  template <typename T, typename Start>
  Result<T> wait_for_result(Start start) {
    std::optional<Result<T>> output;
    start([&](Result<T> result) {
      output = std::move(result);
      loop->stop();
    });
    loop->run();
    return output.value();
  }
  Result<Page> read_range(const std::string& begin_key, const std::string& end_key,
                          size_t limit = 100) {
    return wait_for_result<Page>(
        [&](auto on_done) { store->read_range(begin_key, end_key, limit, on_done); });
  }
  Result<Revision> commit_transaction(const std::vector<Condition>& conditions,
                                      const std::vector<Change>& changes) {
    return wait_for_result<Revision>(
        [&](auto on_done) { store->commit_transaction(conditions, changes, on_done); });
  }

  std::unique_ptr<UringEventLoop> loop = UringEventLoop::create().value();
  UringNetwork network{*loop};
  std::vector<std::unique_ptr<Connection>> silent_connections;
  std::string data_directory = testing::TempDir() + "etcd_test_XXXXXX";
  std::string client_address;
  std::string peer_address;
  pid_t etcd_pid = 0;
  std::unique_ptr<KeyValueStore> store;
};

TEST_F(EtcdStoreTest, TransactionsCompareModificationRevisions) {
  const std::string binary_value("\0\xff", 2);
  const Revision created = commit_transaction({{"a", 0}}, {{"a", "1"}, {"b", "2"}}).value();
  const Revision updated =
      commit_transaction({{"a", created}}, {{"a", binary_value}, {"b", std::nullopt}}).value();
  for (const Revision stale_revision : {Revision{0}, created}) {
    const auto result = commit_transaction({{"a", stale_revision}}, {{"c", "3"}});
    ASSERT_FALSE(result);
    EXPECT_EQ(result.error().code, ErrorCode::kFailedPrecondition);
  }
  store->compact_history(updated);
  EXPECT_THAT(read_range("", "z").value().items,
              testing::ElementsAre(testing::FieldsAre("a", binary_value, updated)));
}

TEST_F(EtcdStoreTest, ReadsPagesAboveTheDefaultMessageLimit) {
  for (const char* key : {"a", "b", "c", "d", "e", "f"}) {
    ASSERT_TRUE(commit_transaction({}, {{key, std::string(1000000, 'x')}}));
  }
  const Page page = read_range("a", "z", 5).value();
  EXPECT_EQ(page.items.size(), 5);
  EXPECT_TRUE(page.has_more);
  EXPECT_EQ(page.range_key_count, 6);
  EXPECT_FALSE(read_range("b", "d", 2).value().has_more);
  EXPECT_TRUE(read_range("a", "").value().items.empty());
  EXPECT_TRUE(read_range("a", "z", 0).value().items.empty());
}

TEST_F(EtcdStoreTest, WatchCountsOneTransactionForEachRevision) {
  const Revision first = commit_transaction({}, {{"a", "1"}, {"b", "2"}}).value();
  ASSERT_FALSE(commit_transaction({{"a", 0}}, {{"a", "3"}}));
  ASSERT_TRUE(commit_transaction({}, {{"missing", std::nullopt}}));
  const Revision last = commit_transaction({}, {{"a", std::nullopt}, {"b", "4"}}).value();
  EXPECT_EQ(last, first + 1);
  KeyValueStore::Update total;
  const auto watch = store->watch_range("a", "z", first, [&](Result<KeyValueStore::Update> update) {
    total.revision = update.value().revision;
    total.transaction_count += update->transaction_count;
  });
  for (const Instant deadline = loop->get_time() + 60s;
       total.revision < last && loop->get_time() < deadline;) {
    run_for(5ms);
  }
  EXPECT_EQ(total.transaction_count, 2);
}

TEST_F(EtcdStoreTest, WatchReplaysHistoryAndReportsCompactionAndDisconnection) {
  using Update = KeyValueStore::Update;
  const Revision created = commit_transaction({}, {{"a", "1"}, {"z", "2"}}).value();
  EXPECT_EQ(read_range("b", "c").value().revision, created);
  std::vector<Result<Update>> updates;
  const auto start_watch = [&] {
    updates.clear();
    return store->watch_range("a", "b", created,
                              [&](Result<Update> update) { updates.push_back(std::move(update)); });
  };
  const auto wait_for_update = [&](size_t index) {
    for (const Instant deadline = loop->get_time() + 60s;
         updates.size() <= index && loop->get_time() < deadline;) {
      run_for(5ms);
    }
    return updates.at(index);
  };
  auto watch = start_watch();
  EXPECT_THAT(wait_for_update(0).value().changes,
              testing::ElementsAre(testing::FieldsAre("a", "1")));
  const Revision deleted = commit_transaction({}, {{"a", std::nullopt}}).value();
  EXPECT_THAT(
      wait_for_update(1).value(),
      testing::FieldsAre(testing::ElementsAre(testing::FieldsAre("a", std::nullopt)), deleted, 1));
  kill_etcd();
  EXPECT_FALSE(wait_for_update(2));

  start_etcd();
  store->compact_history(deleted);
  do {  // Until the compaction has taken effect.
    watch = start_watch();
  } while (wait_for_update(0));
  EXPECT_THAT(updates[0].error().message, testing::HasSubstr("compact_revision"));
}

TEST_F(EtcdStoreTest, RefusalIsNotUnavailability) {
  const auto result = commit_transaction({}, {{"a", "1"}, {"a", "2"}});
  ASSERT_FALSE(result);
  EXPECT_EQ(result.error().code, ErrorCode::kInvalidArgument);
  EXPECT_THAT(result.error().message, testing::HasSubstr("duplicate key"));
}

TEST_F(EtcdStoreTest, ReconnectsAfterRestart) {
  ASSERT_TRUE(commit_transaction({}, {{"a", "1"}}));
  kill_etcd();
  const auto result = read_range("a", "b");
  ASSERT_FALSE(result);
  EXPECT_EQ(result.error().code, ErrorCode::kUnavailable);
  EXPECT_THAT(result.error().message, testing::HasSubstr(client_address));
  start_etcd();
  EXPECT_EQ(read_range("a", "b").value().items.size(), 1);
}

TEST_F(EtcdStoreTest, RetriesReadsButNotTransactionsOnTheNextEndpoint) {
  const auto listener = listen_silently();
  open_store({listener->get_address(), client_address}, 1500ms);
  EXPECT_TRUE(read_range("a", "b"));
  open_store({listener->get_address(), client_address}, 1500ms);
  const auto result = commit_transaction({{"a", 0}}, {{"a", "1"}});
  ASSERT_FALSE(result);
  EXPECT_EQ(result.error().code, ErrorCode::kUnavailable);
  EXPECT_TRUE(commit_transaction({{"a", 0}}, {{"a", "1"}}));
}

TEST_F(EtcdStoreTest, ResponseWithoutAStatusIsUnavailability) {
  using Frame = std::vector<uint8_t>;  // Of HTTP/2: length, type, flags, stream id and payload.
  const Frame settings{0, 0, 0, 4, 0, 0, 0, 0, 0};
  const Frame final_headers{0, 0, 1, 1, 5, 0, 0, 0, 1, 0x88};  // Only ":status: 200".
  std::unique_ptr<Connection> peer;
  std::string input;
  const auto answer_request = [&](std::span<const std::byte> bytes) {
    input.append(reinterpret_cast<const char*>(bytes.data()), bytes.size());
    if (input.find("/etcdserverpb.KV/Txn") != std::string::npos) {
      input.clear();
      peer->send(std::as_bytes(std::span(final_headers)));
    }
  };
  const auto accept_connection = [&](std::unique_ptr<Connection> connection) {
    peer = std::move(connection);
    peer->start({.on_data = answer_request, .on_close = [](const Error&) {}});
    peer->send(std::as_bytes(std::span(settings)));
  };
  const auto listener = network.listen("127.0.0.1:0", accept_connection).value();
  open_store({listener->get_address()}, 60s);
  const auto result = commit_transaction({}, {{"a", "1"}});
  ASSERT_FALSE(result);
  EXPECT_EQ(result.error().code, ErrorCode::kUnavailable);
  EXPECT_THAT(result.error().message, testing::HasSubstr("No status"));
}

TEST_F(EtcdStoreTest, IgnoresProxyVariables) {
  const auto proxy = listen_silently();
  setenv("grpc_proxy", ("http://" + proxy->get_address()).c_str(), /*replace=*/1);
  open_store({client_address});
  EXPECT_TRUE(read_range("a", "b"));
  EXPECT_TRUE(silent_connections.empty());
  unsetenv("grpc_proxy");
}

TEST_F(EtcdStoreTest, DestructionCancelsCallbacks) {
  kill(etcd_pid, SIGSTOP);
  bool was_called = false;
  store->read_range("a", "b", 1, [&](const Result<Page>&) { was_called = true; });
  store.reset();
  run_for(50ms);
  EXPECT_FALSE(was_called);
}

TEST(EtcdOptionsTest, RejectsMalformedEndpoints) {
  const auto loop = UringEventLoop::create().value();
  EXPECT_FALSE(open_etcd_store(*loop, {}));
  for (const char* endpoint : {"127.0.0.1", ":1", "127.0.0.1:0", "https://127.0.0.1:1"}) {
    EXPECT_FALSE(open_etcd_store(*loop, {.endpoints = {endpoint}})) << endpoint;
  }
}

}  // namespace
}  // namespace steadydisk
