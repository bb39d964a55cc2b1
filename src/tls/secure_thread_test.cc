#include "tls/secure_thread.h"

#include <gmock/gmock.h>

#include "io/per_thread.h"

namespace steadydisk {
namespace {

TEST(SecureThreadTest, OwnsItsInstanceOfAService) {
  constexpr int kMessageCount = 10'000;
  const auto loop = UringEventLoop::create().value();
  const auto first_thread = SecureThread::start_thread({}).value();
  const auto second_thread = SecureThread::start_thread({}).value();
  struct Service {
    std::thread::id thread_id = std::this_thread::get_id();
    int message_count = 0;
  };
  PerThread<Service> services(*loop);
  for (SecureThread* thread : {first_thread.get(), second_thread.get()}) {
    services.add_instance(*thread, [](Runtime) { return std::make_unique<Service>(); });
  }
  for (int index = 0; index < kMessageCount; ++index) {
    services.broadcast([index](Service& service) {
      service.message_count +=
          service.message_count == index && service.thread_id == std::this_thread::get_id();
    });
  }
  std::vector<int> counts;
  services.gather([](const Service& service) { return service.message_count; },
                  [&](std::vector<int> gathered) {
                    counts = std::move(gathered);
                    loop->stop();
                  });
  loop->run();
  EXPECT_THAT(counts, testing::ElementsAre(kMessageCount, kMessageCount));
}

}  // namespace
}  // namespace steadydisk
