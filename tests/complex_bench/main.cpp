// One process of tools/complex_bench.py: `complex_bench ORDERS`, where the orders are JSON.
#include <fmt/core.h>

#include "complex_bench/part.hpp"
#include "punctual/client/access.hpp"
#include "punctual/live/process/process_settings.hpp"
#include "punctual/live/provisioning/complex_folder.hpp"

namespace punctual::complex_bench {
namespace {

void write_access(const std::filesystem::path& folder, const client::Addresses& addresses, const net::Credential& own) {
    net::make_private_folder(folder);
    net::write_private_file(folder / client::addresses_file, to_toml(addresses), net::Sync::no);
    net::write_private_file(folder / client::credential_file, own.pem, net::Sync::no);
}

/// Each area has an authority of its own, which is not kept.
void issue_credentials(const Part& part) {
    for (const auto& [area, listed] : part.orders.at("areas").items()) {
        const net::Credential authority = net::make_authority();
        client::Addresses addresses;
        for (const auto& [name, text] : listed.at("gateways").items())
            addresses.gateways[name] = net::parse_endpoint(text.get<std::string>()).value();
        for (const DeviceEntry& node : directory_of(1).devices) {
            if (node.role != Role::gateway) continue;
            write_access(part.path("folder") / "gateways" / area / node.name, addresses,
                         issue(authority, {node.name, net::Rights::gateway, node.address}));
        }
        for (const std::string name : listed.at("clients")) {
            const std::filesystem::path folder = part.path("folder") / "clients" / name;
            live::list_areas(folder, {"bench", {{area}}});
            write_access(folder / area, addresses,
                         issue(authority, {name, name == "historian" ? net::Rights::reader : net::Rights::commander}));
        }
    }
}

void run(const Json& orders) {
    Part part{orders};
    if (orders.at("role") == "authority") return issue_credentials(part);
    live::prepare_for_real_time();
    part.zero = net::machine_now() + (UtcTime{part.span("zero_unix_s")} - net::utc_now());
    const Json report = orders.at("role") == "gateway" ? run_gateway(part) : run_client(part);
    net::write_private_file(part.path("report"), report.dump(), net::Sync::no);
}

}  // namespace
}  // namespace punctual::complex_bench

int main(int count, char** words) try {
    if (count != 2) throw std::invalid_argument("tools/complex_bench.py starts this program");
    punctual::complex_bench::run(nlohmann::json::parse(words[1]));
    return 0;
} catch (const std::exception& error) {
    fmt::print(stderr, "complex_bench: {}\n", error.what());
    return 2;
}
