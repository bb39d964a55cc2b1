#pragma once

#include "base/random.h"
#include "base/version.h"
#include "io/event_loop.h"
#include "io/network.h"

namespace steadydisk {

// What a process may observe of its environment. The referents outlive every component.
struct Runtime {
  EventLoop& loop;
  Network& network;
  RandomSource& random;
  VersionState& versions;

  Random& get_random(ComponentName component) const { return random.get_generator(component); }
};

}  // namespace steadydisk
