#include "punctual/net/host_addresses.hpp"

#include <algorithm>
#include <asio/io_context.hpp>

#include "punctual/net/background.hpp"

namespace punctual::net {

using asio::ip::tcp;

HostAddresses::List HostAddresses::ask_name_server(const Endpoint& endpoint) {
    asio::io_context context;
    const auto found =
        tcp::resolver(context).resolve(endpoint.host, std::to_string(endpoint.port), tcp::resolver::numeric_service);
    return {found.begin(), found.end()};
}

HostAddresses::List::value_type HostAddresses::to_listen_on(const Endpoint& endpoint) {
    // Debian gives this to the machine's own name if it has no fixed address. Other machines know the real one.
    constexpr std::string_view placeholder = "127.0.1.1";
    const tcp::endpoint first = ask_name_server(endpoint).front();
    const bool is_placeholder = first.address().to_string() == placeholder && endpoint.host != placeholder;
    return is_placeholder ? tcp::endpoint(tcp::v4(), first.port()) : first;
}

HostAddresses::HostAddresses(Endpoint endpoint, LookUp look_up)
    : endpoint_(std::move(endpoint)), look_up_(std::move(look_up)) {
    std::error_code is_name;
    const asio::ip::address address = asio::ip::make_address(endpoint_.host, is_name);
    if (is_name) return;
    known_.emplace_back(address, endpoint_.port);
    look_up_ = nullptr;
}

void HostAddresses::refresh() {
    known();
    if (!look_up_ || answer_.valid()) return;
    failure_.clear();
    const auto task = std::make_shared<std::packaged_task<List(const Endpoint&)>>(look_up_);
    answer_ = task->get_future();
    if (in_background([task, endpoint = endpoint_] { (*task)(endpoint); })) return;
    answer_ = {};
    failure_ = std::make_error_code(std::errc::resource_unavailable_try_again);
}

const HostAddresses::List& HostAddresses::known() {
    if (answer_.valid() && answer_.wait_for(std::chrono::seconds{0}) == std::future_status::ready) {
        try {
            // The order of the same addresses is this class's own.
            if (List found = answer_.get(); !std::ranges::is_permutation(found, known_)) known_ = std::move(found);
        } catch (const std::system_error& error) {
            failure_ = error.code();
        }
    }
    return known_;
}

HostAddresses::List HostAddresses::next_order() {
    List order = known();
    if (!known_.empty()) std::rotate(known_.begin(), known_.begin() + 1, known_.end());
    return order;
}

void HostAddresses::prefer(const tcp::endpoint& address) {
    std::rotate(known_.begin(), std::ranges::find(known_, address), known_.end());
}

}  // namespace punctual::net
