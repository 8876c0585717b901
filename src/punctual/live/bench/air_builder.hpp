#pragma once

#include <future>

#include "punctual/live/bench/air_server.hpp"
#include "punctual/live/provisioning/sites.hpp"

namespace punctual::live {

/// Gives a running air a new model when devices are added or moved. A large plant's takes seconds to build, so that
/// is done on another thread, while the old one serves.
class AirBuilder {
public:
    using Say = std::function<void(const std::string&)>;

    AirBuilder(net::Loop& loop, const Path& folder, Plant plant, AirServer& server, Say say);

private:
    void carry_on();

    Plant plant_;  ///< Of the model in use.
    AirServer& server_;
    Say say_;
    std::optional<Sites> wanted_;
    std::future<std::unique_ptr<AirServer::Model>> building_;
    std::future<void> clearing_;
    SitesWatch watch_;
    net::Ticker ticker_;
};

}  // namespace punctual::live
