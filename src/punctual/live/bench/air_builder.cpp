#include "punctual/live/bench/air_builder.hpp"

namespace punctual::live {

AirBuilder::AirBuilder(net::Loop& loop, const Path& folder, Plant plant, AirServer& server, Say say)
    : plant_(std::move(plant)),
      server_(server),
      say_(std::move(say)),
      watch_(loop, folder, [this](const Sites& sites) { wanted_ = sites; }),
      ticker_(loop, 50ms, [this] { carry_on(); }) {}

void AirBuilder::carry_on() {
    if (!building_.valid()) {
        const std::optional<Sites> sites = std::exchange(wanted_, std::nullopt);
        if (!sites) return;
        if (Plant next = plant_; extend(next, *sites)) {
            building_ = std::async(std::launch::async, [this, next = std::move(next)] { return server_.build(next); });
        }
    } else if (building_.wait_for(0s) == std::future_status::ready) {
        try {
            auto model = building_.get();
            plant_ = model->plant;
            clearing_ =
                std::async(std::launch::async, [old = server_.replace(std::move(model))]() mutable { old.reset(); });
        } catch (const BadInput& error) {
            say_(std::string("the air keeps its old layout: ") + error.what());
        }
    }
}

}  // namespace punctual::live
