#pragma once

#include <map>
#include <memory>
#include <optional>
#include <type_traits>
#include <vector>

#include "io/loop_thread.h"
#include "io/mailbox.h"

namespace steadydisk {

// The instances of a service, each owned by one thread. A thread may own several. Use this object
// on the thread of `home_loop`, where all results arrive.
//
// A `function` moves to the instance's thread and its result moves back, so they follow the rules
// of a Mailbox's messages. An `on_done` never leaves the home thread, and never runs inside the
// call or after the destructor. An instance reports events through a Mailbox of its controller.
template <typename Service>
class PerThread {
 public:
  explicit PerThread(EventLoop& home_loop) : home_loop_(home_loop) {}
  // Blocks until each thread has destroyed its instances, the newest first.
  ~PerThread() {
    for (; !instances_.empty(); instances_.pop_back()) {
      Instance& instance = *instances_.back();
      instance.thread.run_and_wait([&] {
        instance.registration.reset();
        instance.service.reset();
      });
    }
  }

  // Blocks until `thread`, which must outlive this object, has run `create_service`.
  void add_instance(LoopThread& thread,
                    absl::FunctionRef<std::unique_ptr<Service>(Runtime)> create_service) {
    const Runtime runtime = thread.get_runtime();
    Instance& instance = *instances_.emplace_back(new Instance{thread, runtime.loop});
    thread.run_and_wait([&] {
      instance.service = create_service(runtime);
      instance.registration.emplace(runtime.loop, *instance.service);
    });
  }

  size_t get_instance_count() const { return instances_.size(); }
  Mailbox<Service> get_mailbox(size_t index) const {
    return instances_[index]->registration->get_mailbox();
  }
  // Aborts inside a callback of another thread than the instance's.
  Service& get_instance(size_t index) const {
    check_owner_thread(instances_[index]->loop);
    return *instances_[index]->service;
  }

  // These call `function(Service&)`. The second copies `function` for each instance.
  template <typename Function>
  void post(size_t index, Function function) const {
    get_mailbox(index).post(std::move(function));
  }
  template <typename Function>
  void broadcast(const Function& function) const {
    for (size_t index = 0; index < instances_.size(); ++index) {
      post(index, function);
    }
  }

  // Passes the result of `function(Service&)` to `on_done`.
  template <typename Function, typename Value = std::invoke_result_t<Function&, Service&>>
  void call(size_t index, Function function, std::type_identity_t<Callback<Value>> on_done) {
    call_async<Value>(index, make_async(std::move(function)), std::move(on_done));
  }
  // The same for all instances, of which there must be one. The results are in index order.
  template <typename Function, typename Value = std::invoke_result_t<Function&, Service&>>
  void gather(Function function, std::type_identity_t<Callback<std::vector<Value>>> on_done) {
    gather_async<Value>(make_async(std::move(function)), std::move(on_done));
  }

  // In these, `function(Service&, Callback<Value> reply)` calls `reply` once, at any later time.
  template <typename Value, typename Function>
  void call_async(size_t index, Function function, Callback<Value> on_done) {
    check_owner_thread(home_loop_);
    const uint64_t id = next_call_id_++;
    pending_calls_[id] = [on_done = std::move(on_done)](void* value) mutable {
      on_done(std::move(*static_cast<Value*>(value)));
    };
    Callback<Value> reply = [id, home = registration_.get_mailbox()](Value value) {
      home.post([id, value = std::move(value)](PerThread& self) mutable {
        self.pending_calls_.extract(id).mapped()(&value);
      });
    };
    post(index, [function = std::move(function), reply = std::move(reply)](
                    Service& service) mutable { function(service, std::move(reply)); });
  }
  template <typename Value, typename Function>
  void gather_async(const Function& function, Callback<std::vector<Value>> on_done) {
    STEADYDISK_CHECK(!instances_.empty());
    struct Gather {
      std::map<size_t, Value> values;
      Callback<std::vector<Value>> on_done;
    };
    const auto state = std::make_shared<Gather>(Gather{{}, std::move(on_done)});
    for (size_t index = 0; index < instances_.size(); ++index) {
      call_async<Value>(index, function, [state, index, count = instances_.size()](Value value) {
        state->values.emplace(index, std::move(value));
        if (state->values.size() == count) {
          std::vector<Value> values;
          for (auto& entry : state->values) {
            values.push_back(std::move(entry.second));
          }
          state->on_done(std::move(values));
        }
      });
    }
  }

 private:
  struct Instance {
    LoopThread& thread;
    EventLoop& loop;
    std::unique_ptr<Service> service;
    std::optional<typename Mailbox<Service>::Registration> registration;
  };

  template <typename Function>
  static auto make_async(Function function) {
    return [function = std::move(function)](Service& service, auto reply) mutable {
      reply(function(service));
    };
  }

  EventLoop& home_loop_;
  std::vector<std::unique_ptr<Instance>> instances_;
  uint64_t next_call_id_ = 0;
  std::map<uint64_t, Callback<void*>> pending_calls_;  // The argument points to the call's result.
  typename Mailbox<PerThread>::Registration registration_{home_loop_, *this};
};

}  // namespace steadydisk
