#pragma once

#include <memory>
#include <string>

#include "punctual/page/front.hpp"

namespace punctual::page {

/// Serves the page and its documents over HTTP, on threads of its own. It only ever reads `source`.
class Server {
public:
    /// Port 0 takes any that is free. Throws BadInput if it can't listen there.
    Server(Source& source, const std::string& address, std::uint16_t port);
    /// The front page, and each area's own under /AREA/.
    Server(const Front& front, const std::string& address, std::uint16_t port);
    ~Server();
    Server(const Server&) = delete;
    Server& operator=(const Server&) = delete;

    [[nodiscard]] std::uint16_t port() const;

private:
    struct Parts;

    void listen(const std::string& address, std::uint16_t port);

    std::unique_ptr<Parts> parts_;
};

}  // namespace punctual::page
