#include <algorithm>

#include "punctual/core/check.hpp"
#include "punctual/mesh/carrier.hpp"
#include "punctual/mesh/old/carriers.hpp"
#include "punctual/mesh/root_carrier.hpp"

namespace punctual::mesh {
namespace {

/// The two carriers that one value of `--router` stands for.
struct Stack {
    std::string_view name;
    decltype(&make_carrier) device;
    decltype(&make_root_carrier) root;
};

/// The first is the default.
std::vector<Stack> stacks() {
    std::vector<Stack> all;
    for (const std::string_view name : old::names()) all.push_back({name, old::make_carrier, old::make_root_carrier});
    return all;
}

Stack stack_for(const StationConfig& config) {
    const std::vector<Stack> all = stacks();
    const auto found = std::ranges::find(all, config.router, &Stack::name);
    check(found != all.end(), "the router's name is one of all_router_names()");
    return *found;
}

}  // namespace

std::unique_ptr<Carrier> make_carrier(Instant now, const CarrierPorts& ports) {
    return stack_for(ports.config).device(now, ports);
}

std::unique_ptr<RootCarrier> make_root_carrier(Instant now, const RootCarrierPorts& ports) {
    return stack_for(ports.config).root(now, ports);
}

}  // namespace punctual::mesh

std::vector<std::string_view> punctual::router_names() { return mesh::old::names(); }

std::vector<std::string_view> punctual::all_router_names() {
    std::vector<std::string_view> names;
    std::ranges::transform(mesh::stacks(), std::back_inserter(names), &mesh::Stack::name);
    return names;
}
