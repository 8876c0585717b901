#include <modbus.h>

#include <array>
#include <memory>
#include <punctual/client/device_setup.hpp>
#include <thread>

#include "pacer.hpp"

namespace outside {
namespace {

using namespace punctual;

constexpr int registers_per_flow = 4;

/// Dials again whenever it has failed. It waits out a pause of the server.
class Connection {
public:
    explicit Connection(int port) : context_(modbus_new_tcp("127.0.0.1", port), modbus_free) {
        modbus_set_response_timeout(context_.get(), 20, 0);
    }

    /// Null if the server is not there.
    modbus_t* dial() {
        connected_ = connected_ || modbus_connect(context_.get()) == 0;
        return connected_ ? context_.get() : nullptr;
    }
    void hang_up() {
        modbus_close(context_.get());
        connected_ = false;
    }

private:
    std::unique_ptr<modbus_t, void (*)(modbus_t*)> context_;
    bool connected_ = false;
};

void write_once(Connection& connection, const FlowEntry& flow, Diary& diary) {
    modbus_t* server = connection.dial();
    if (server == nullptr) return;
    const Payload payload = payload_for(diary.micros(own_now()), flow.spec.payload_bytes);
    const auto address = static_cast<std::uint16_t>(registers_per_flow * number(flow.spec.id));
    std::vector<std::uint8_t> request{MODBUS_TCP_SLAVE,
                                      MODBUS_FC_WRITE_MULTIPLE_REGISTERS,
                                      static_cast<std::uint8_t>(address >> 8),
                                      static_cast<std::uint8_t>(address),
                                      0,
                                      2,
                                      4};
    request.insert(request.end(), payload.begin(), payload.begin() + 4);
    const bool sent = modbus_send_raw_request(server, request.data(), static_cast<int>(request.size())) > 0;
    // D counts from when the server's kernel has the request, which on loopback is by now.
    diary.note("command", own_now(), flow.name, hex(payload));
    std::array<std::uint8_t, MODBUS_TCP_MAX_ADU_LENGTH> reply{};
    if (!sent || modbus_receive_confirmation(server, reply.data()) < 0) {
        connection.hang_up();
    } else if (reply.at(modbus_get_header_length(server)) != MODBUS_FC_WRITE_MULTIPLE_REGISTERS) {
        diary.note("refused", own_now(), flow.name, hex(payload));
    }
}

}  // namespace

void run_scanner(const Orders& orders, Diary& diary) {
    constexpr int block = MODBUS_MAX_READ_REGISTERS / registers_per_flow * registers_per_flow;
    const int blocks = (orders.flow_count * registers_per_flow + block - 1) / block;
    Connection connection(orders.modbus_port);
    for (int turn = 0; own_now() < orders.stop_sending; ++turn) {
        std::this_thread::sleep_for(50ms);
        modbus_t* server = connection.dial();
        if (server == nullptr) continue;
        const int first = turn % blocks * block;
        std::array<std::uint16_t, block> words{};
        const Instant asked = own_now();
        if (modbus_read_input_registers(server, first, block, words.data()) == block) {
            diary.note("scan", asked, "", first, diary.micros(own_now()), fmt::format("{:04x}", fmt::join(words, "")));
        } else {
            connection.hang_up();
        }
    }
}

void run_writer(const Orders& orders, Diary& diary) {
    const FlowEntry flow = client::read_device_setup(orders.access / (orders.device + ".device")).flows.at(0);
    Connection connection(orders.modbus_port);
    net::Loop loop;
    Pacer pacer(loop, orders, flow.spec, false, [&] { write_once(connection, flow, diary); });
    loop.run();
}

}  // namespace outside
