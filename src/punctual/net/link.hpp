#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string>

#include "punctual/core/bytes.hpp"
#include "punctual/net/credential.hpp"

namespace punctual::net {

inline constexpr std::size_t max_message_bytes = std::size_t{16} << 20;
/// A link whose other end leaves this much unread is closed.
inline constexpr std::size_t max_backlog_bytes = std::size_t{32} << 20;

/// A connection that carries whole messages in order, each behind its length in four bytes, low byte first.
/// Destroying it closes it, which is allowed inside its own handlers; no handler is called afterwards.
class Link {
public:
    struct Handlers {
        std::function<void(ByteView message)> on_message;
        std::function<void(const std::string& reason)> on_close;
        /// The other end is about to make way for another process, which is listening at its address already.
        std::function<void()> on_invitation;
    };

    virtual ~Link() = default;
    /// Nothing is read before this.
    virtual void start(Handlers handlers) = 0;
    /// Never blocks, and never calls a handler. What one turn of the loop sends goes out in one write.
    virtual void send(ByteView message) = 0;
    /// Writes now what `send` has gathered.
    virtual void flush() = 0;
    /// Asks the end that dialled to make its next link now, while this one still works. False if it is not asked, as
    /// it has said that its calls can wait.
    virtual bool invite() { return false; }
    /// Bytes that the operating system has not taken yet.
    [[nodiscard]] virtual std::size_t backlog() const = 0;
    /// Whom TLS proved to be at the other end. Absent on a local socket.
    [[nodiscard]] virtual std::optional<Identity> peer() const = 0;
};

/// Listens, or connects, for as long as it is kept.
class Pending {
public:
    virtual ~Pending() = default;
};

/// Gets the link, or no link and the reason.
using OnConnect = std::function<void(std::unique_ptr<Link> link, const std::string& failure)>;

/// Makes one attempt to connect. It never answers before it has returned.
using Connector = std::function<std::unique_ptr<Pending>(OnConnect)>;

}  // namespace punctual::net
