#include "punctual/net/local_socket.hpp"

#include <fcntl.h>
#include <fmt/core.h>

#include <asio/io_context.hpp>
#include <asio/local/stream_protocol.hpp>

#include "punctual/net/acceptor.hpp"
#include "punctual/net/stream_link.hpp"

namespace punctual::net {
namespace {

using Protocol = asio::local::stream_protocol;

/// A socket's address holds only 107 characters, so it names the folder by an open descriptor.
class ShortPath {
public:
    explicit ShortPath(const std::filesystem::path& path)
        : folder_(open_file(std::filesystem::absolute(path).parent_path(), O_PATH | O_DIRECTORY)),
          endpoint_(fmt::format("/proc/self/fd/{}/{}", folder_.number(), path.filename().string())) {}

    [[nodiscard]] const Protocol::endpoint& endpoint() const { return endpoint_; }

private:
    Descriptor folder_;
    Protocol::endpoint endpoint_;
};

/// Connecting within a machine succeeds or fails at once; only the answer waits for the loop.
class LocalAttempt final : public Pending {
public:
    LocalAttempt(Loop& loop, const std::filesystem::path& path, OnConnect on_connect)
        : timer_(loop, [&loop, path, on_connect = std::move(on_connect)] {
              auto socket = std::make_shared<Protocol::socket>(loop.context());
              try {
                  socket->connect(ShortPath(path).endpoint());
              } catch (const std::system_error& error) {
                  return on_connect(nullptr, fmt::format("{}: {}", path.string(), error.code().message()));
              }
              on_connect(std::make_unique<StreamLink<Protocol::socket>>(socket), "");
          }) {
        timer_.set(machine_now());
    }

private:
    Timer timer_;
};

}  // namespace

std::unique_ptr<Pending> listen_local(Loop& loop, const std::filesystem::path& path,
                                      std::function<void(Descriptor)> on_accept) {
    std::filesystem::remove(path);
    return std::make_unique<Acceptor<Protocol>>(
        loop, ShortPath(path).endpoint(),
        [on_accept = std::move(on_accept)](Protocol::socket socket) { on_accept(Descriptor(socket.release())); });
}

Connector local_connector(Loop& loop, const std::filesystem::path& path) {
    return [&loop, path](OnConnect on_connect) {
        return std::make_unique<LocalAttempt>(loop, path, std::move(on_connect));
    };
}

std::unique_ptr<Link> local_link(Loop& loop, Descriptor socket) {
    return std::make_unique<StreamLink<Protocol::socket>>(
        std::make_shared<Protocol::socket>(loop.context(), Protocol(), socket.release()));
}

Connection local_connection(Descriptor socket) {
    return {.link_on = [kept = std::make_shared<Descriptor>(std::move(socket))](Loop& loop) {
        return local_link(loop, std::move(*kept));
    }};
}

std::pair<Descriptor, Descriptor> socket_pair() {
    std::array<int, 2> ends{};
    require_success(socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0, ends.data()) == 0, "socketpair");
    return {Descriptor(ends[0]), Descriptor(ends[1])};
}

}  // namespace punctual::net
