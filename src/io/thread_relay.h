#pragma once

#include <memory>
#include <string>

#include "io/threaded_network.h"

namespace steadydisk {

// Carries the connections of one network thread to and from `owner_loop`. Each direction posts once
// in a loop iteration, for all connections together. See journal/gateway-threads.md.
std::shared_ptr<ThreadRelay> make_thread_relay(EventLoop& owner_loop, NetworkThread thread);

// Call it on the thread of `owner_loop`, where the connection's methods and handlers run too.
std::unique_ptr<Connection> connect_through_relay(std::shared_ptr<ThreadRelay> relay,
                                                  std::string address);

}  // namespace steadydisk
