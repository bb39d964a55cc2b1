#pragma once

#include "base/random.h"
#include "base/version.h"
#include "io/event_loop.h"
#include "io/network.h"

namespace steadydisk {

class ThreadedNetwork;

// What a process may observe of its environment. The referents outlive every component.
struct Runtime {
  EventLoop& loop;
  Network& network;
  RandomSource& random;
  VersionState& versions;
  ThreadedNetwork* threaded_network = nullptr;  // Null unless the process has network threads.

  Random& get_random(ComponentName component) const { return random.get_generator(component); }
};

}  // namespace steadydisk
