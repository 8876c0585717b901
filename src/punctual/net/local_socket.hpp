#pragma once

#include <filesystem>

#include "punctual/net/connection.hpp"
#include "punctual/net/files.hpp"
#include "punctual/net/link.hpp"
#include "punctual/net/loop.hpp"

// Links within one machine, over Unix sockets. The permissions of the socket's folder decide who may connect.
namespace punctual::net {

/// Replaces a socket file that an earlier listener left.
std::unique_ptr<Pending> listen_local(Loop& loop, const std::filesystem::path& path,
                                      std::function<void(Descriptor socket)> on_accept);
Connector local_connector(Loop& loop, const std::filesystem::path& path);
/// Makes a link of a connected Unix stream socket.
std::unique_ptr<Link> local_link(Loop& loop, Descriptor socket);
Connection local_connection(Descriptor socket);
std::pair<Descriptor, Descriptor> socket_pair();

}  // namespace punctual::net
