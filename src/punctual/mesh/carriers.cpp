#include "punctual/mesh/carriers.hpp"

#include <algorithm>

#include "punctual/core/check.hpp"
#include "punctual/mesh/carrier.hpp"
#include "punctual/mesh/old/carriers.hpp"
#include "punctual/mesh/planned_carriers.hpp"
#include "punctual/mesh/root_carrier.hpp"

namespace punctual::mesh {
namespace {

/// What one value of `--router` stands for.
struct Stack {
    std::string_view name;
    decltype(make_carrier)& device;
    decltype(make_root_carrier)& root;
    ReadMessages& read_messages;
};

/// The first is the default.
std::vector<Stack> stacks() {
    std::vector<Stack> all;
    for (const std::string_view name : old::names())
        all.push_back({name, old::make_carrier, old::make_root_carrier, old::read_messages});
    all.push_back({"planned", make_planned_carrier, make_planned_root_carrier, read_planned_messages});
    return all;
}

Stack stack_for(std::string_view router) {
    const std::vector<Stack> all = stacks();
    const auto found = std::ranges::find(all, router, &Stack::name);
    check(found != all.end(), "the router's name is one of all_router_names()");
    return *found;
}

}  // namespace

std::unique_ptr<Carrier> make_carrier(Instant now, const CarrierPorts& ports) {
    return stack_for(ports.config.router).device(now, ports);
}

std::unique_ptr<RootCarrier> make_root_carrier(Instant now, const RootCarrierPorts& ports) {
    return stack_for(ports.config.router).root(now, ports);
}

ReadMessages& message_reader(std::string_view router) { return stack_for(router).read_messages; }

}  // namespace punctual::mesh

std::vector<std::string_view> punctual::router_names() { return mesh::old::names(); }

std::vector<std::string_view> punctual::all_router_names() {
    std::vector<std::string_view> names;
    std::ranges::transform(mesh::stacks(), std::back_inserter(names), &mesh::Stack::name);
    return names;
}
