#include <algorithm>
#include <array>

#include "punctual/core/check.hpp"
#include "punctual/mesh/old/carriers.hpp"
#include "punctual/mesh/old/graph/channel_choice.hpp"
#include "punctual/mesh/old/routers/router.hpp"

// Every router: its name, and the function in its own file that makes it.
#define PUNCTUAL_ROUTERS(ROUTER) \
    ROUTER(backbone)             \
    ROUTER(contention)           \
    ROUTER(mta)                  \
    ROUTER(etx)

namespace punctual::mesh::old {

#define DECLARE(name) std::unique_ptr<Router> make_##name##_router();
PUNCTUAL_ROUTERS(DECLARE)

namespace {

struct Entry {
    std::string_view name;
    std::unique_ptr<Router> (*make)();
};

/// Whichever of the first two suits the band.
constexpr std::string_view default_name = "unplanned";

#define LIST(name) Entry{#name, make_##name##_router},
constexpr std::array routers{PUNCTUAL_ROUTERS(LIST)};

}  // namespace

std::unique_ptr<Router> make_router(std::string_view name, const Hardware& hardware) {
    if (name == default_name) name = can_be_halved(hardware.channels) ? "backbone" : "contention";
    const auto* entry = std::ranges::find(routers, name, &Entry::name);
    check(entry != routers.end(), "the router's name is one of router_names()");
    return entry->make();
}

std::vector<std::string_view> names() {
    std::vector all{default_name};
    std::ranges::transform(routers, std::back_inserter(all), &Entry::name);
    return all;
}

}  // namespace punctual::mesh::old
