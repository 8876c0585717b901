#pragma once

#include <list>
#include <thread>

#include "punctual/bridge/modbus_session.hpp"
#include "punctual/net/endpoint.hpp"

namespace punctual::bridge {

/// Accepts Modbus TCP clients. libmodbus blocks, so each has a thread, and a slow one holds up no other.
class ModbusServer {
public:
    /// With this many, a new client takes the place of the one that has been silent longest.
    static constexpr std::size_t most_clients = 64;

    /// Throws BadInput if it can't listen there. A request's reception may be taken as up to `look_gap` too early.
    ModbusServer(const net::Endpoint& endpoint, Duration look_gap, AnswerRequest answer);
    ~ModbusServer();
    ModbusServer(const ModbusServer&) = delete;
    ModbusServer& operator=(const ModbusServer&) = delete;

private:
    void accept_clients(Duration look_gap, const std::stop_token& stop);

    AnswerRequest answer_;
    net::MachineTime started_ = net::machine_now();
    net::Descriptor listener_;
    std::list<ModbusSession> sessions_;
    std::jthread acceptor_;
};

}  // namespace punctual::bridge
