#include "punctual/bridge/modbus_server.hpp"

#include <fmt/format.h>
#include <modbus.h>
#include <sys/socket.h>

#include <algorithm>

#include "punctual/plant/plant.hpp"

namespace punctual::bridge {
namespace {

net::Descriptor listen_at(const net::Endpoint& endpoint) {
    const std::unique_ptr<modbus_t, decltype(&modbus_free)> context(
        modbus_new_tcp_pi(endpoint.host.c_str(), std::to_string(endpoint.port).c_str()), modbus_free);
    net::Descriptor listener(context ? modbus_tcp_pi_listen(context.get(), ModbusServer::most_clients) : -1);
    if (listener.number() < 0) {
        throw BadInput(fmt::format("cannot listen on {}: {}", to_string(endpoint), modbus_strerror(errno)));
    }
    stamp_arrivals(listener.number());
    return listener;
}

}  // namespace

ModbusServer::ModbusServer(const net::Endpoint& endpoint, Duration look_gap, AnswerRequest answer)
    : answer_(std::move(answer)),
      listener_(listen_at(endpoint)),
      acceptor_([this, look_gap](const std::stop_token& stop) { accept_clients(look_gap, stop); }) {}

ModbusServer::~ModbusServer() {
    acceptor_.request_stop();
    shutdown(listener_.number(), SHUT_RDWR);
}

void ModbusServer::accept_clients(Duration look_gap, const std::stop_token& stop) {
    SocketWatch watch(listener_.number(), started_, look_gap);
    for (std::uint64_t connections = 0; watch.await() && !stop.stop_requested();) {
        net::Descriptor socket(accept4(listener_.number(), nullptr, nullptr, SOCK_CLOEXEC));
        sessions_.remove_if([](const ModbusSession& session) { return session.ended(); });
        if (socket.number() < 0) {
            std::this_thread::sleep_for(10ms);
            continue;
        }
        if (sessions_.size() == most_clients) {
            sessions_.erase(std::ranges::min_element(sessions_, {}, &ModbusSession::silent_since));
        }
        sessions_.emplace_back(std::move(socket), ++connections, watch, answer_);
    }
}

}  // namespace punctual::bridge
