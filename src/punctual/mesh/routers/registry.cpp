#include <algorithm>
#include <array>

#include "punctual/core/check.hpp"
#include "punctual/mesh/routers/router.hpp"
#include "punctual/mesh/station_config.hpp"

// Every router: its name, and the function in its own file that makes it. The first is the default.
#define PUNCTUAL_ROUTERS(ROUTER) \
    ROUTER(punctual)             \
    ROUTER(contention)           \
    ROUTER(mta)                  \
    ROUTER(etx)

namespace punctual::mesh {

#define DECLARE(name) std::unique_ptr<Router> make_##name##_router();
PUNCTUAL_ROUTERS(DECLARE)

namespace {

struct Entry {
    std::string_view name;
    std::unique_ptr<Router> (*make)();
};

#define LIST(name) Entry{#name, make_##name##_router},
constexpr std::array routers{PUNCTUAL_ROUTERS(LIST)};

}  // namespace

std::unique_ptr<Router> make_router(std::string_view name) {
    const auto* entry = std::ranges::find(routers, name, &Entry::name);
    check(entry != routers.end(), "the router's name is one of router_names()");
    return entry->make();
}

}  // namespace punctual::mesh

std::vector<std::string_view> punctual::router_names() {
    std::vector<std::string_view> names(mesh::routers.size());
    std::ranges::transform(mesh::routers, names.begin(), &mesh::Entry::name);
    return names;
}
