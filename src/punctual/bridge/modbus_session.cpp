#include "punctual/bridge/modbus_session.hpp"

#include <modbus.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/socket.h>

#include <boost/endian/conversion.hpp>

namespace punctual::bridge {
namespace {

// Places in a request, whose first 7 bytes are the MBAP header.
constexpr std::size_t protocol_at = 2;
constexpr std::size_t length_at = 4;
constexpr std::size_t unit_at = 6;  ///< The header's length counts from here.
constexpr std::size_t function_at = 7;
constexpr std::size_t address_at = 8;
constexpr std::size_t count_at = 10;
constexpr std::size_t byte_count_at = 12;
constexpr std::size_t values_at = 13;

/// With room for a write of as many bytes as its count can name, which is too long for Modbus and is refused.
using Adu = std::array<std::uint8_t, values_at + UINT8_MAX>;

std::uint16_t word_at(const Adu& adu, std::size_t place) { return boost::endian::load_big_u16(&adu.at(place)); }

/// Returns the request's length, or 0 if the connection is of no more use. libmodbus would take the length from the
/// function code and not from the header, and so lose its place after a request that it does not expect.
int receive(TimedInput& input, Adu& adu) {
    const auto take = [&](std::size_t from, std::size_t to) {
        return input.take(std::span(adu).subspan(from, to - from));
    };
    if (!input.begin_request() || !take(0, unit_at) || word_at(adu, protocol_at) != 0) return 0;
    const std::size_t length = unit_at + word_at(adu, length_at);
    return length > function_at && length <= adu.size() && take(unit_at, length) ? static_cast<int>(length) : 0;
}

/// libmodbus would refuse a bad count too, but only after a sleep, and it would discard the requests behind it.
Refusal parse(const Adu& adu, std::size_t length, ModbusRequest& request) {
    const int function = adu[function_at];
    request.writes = function == MODBUS_FC_WRITE_MULTIPLE_REGISTERS;
    if (!request.writes && function != MODBUS_FC_READ_HOLDING_REGISTERS && function != MODBUS_FC_READ_INPUT_REGISTERS) {
        return Refusal::illegal_function;
    }
    const std::size_t count = word_at(adu, count_at);
    const std::size_t most = request.writes ? MODBUS_MAX_WRITE_REGISTERS : MODBUS_MAX_READ_REGISTERS;
    const bool fits =
        request.writes ? length == values_at + 2 * count && adu[byte_count_at] == 2 * count : length == byte_count_at;
    if (count == 0 || count > most || !fits) return Refusal::illegal_value;
    request.first = {adu[unit_at], word_at(adu, address_at)};
    request.words.resize(count);
    for (std::size_t i = 0; request.writes && i < count; ++i) request.words[i] = word_at(adu, values_at + 2 * i);
    return Refusal::none;
}

int reply(modbus_t* context, const Adu& adu, int length, ModbusRequest& request) {
    const int count = static_cast<int>(request.words.size());
    modbus_mapping_t window{.nb_input_registers = count,
                            .start_input_registers = request.first.address,
                            .nb_registers = count,
                            .start_registers = request.first.address,
                            .tab_input_registers = request.words.data(),
                            .tab_registers = request.words.data()};
    return modbus_reply(context, adu.data(), length, &window);
}

}  // namespace

ModbusSession::ModbusSession(net::Descriptor socket, std::uint64_t number, const SocketWatch& listener,
                             const AnswerRequest& answer)
    : socket_(std::move(socket)),
      number_(number),
      input_(listener.of_connection(socket_.number())),
      answer_(answer),
      thread_([this](const std::stop_token& stop) { serve(stop); }) {}

ModbusSession::~ModbusSession() { shutdown(socket_.number(), SHUT_RDWR); }

void ModbusSession::serve(const std::stop_token& stop) {
    const int on = 1;
    setsockopt(socket_.number(), IPPROTO_TCP, TCP_NODELAY, &on, sizeof on);
    const std::unique_ptr<modbus_t, decltype(&modbus_free)> context(modbus_new_tcp(nullptr, 0), modbus_free);
    modbus_set_socket(context.get(), socket_.number());
    Adu adu{};
    while (const int length = receive(input_, adu)) {
        last_request_ = net::machine_now();
        ModbusRequest request{.reception = input_.reception()};
        request.reception.connection = number_;
        Refusal refusal = parse(adu, length, request);
        if (refusal == Refusal::none) refusal = answer_(request, stop);
        // libmodbus adds the exception's bit, and would carry out of a function code that has it already.
        adu[function_at] &= 0x7fU;
        const int sent = refusal == Refusal::none ? reply(context.get(), adu, length, request)
                                                  : modbus_reply_exception(context.get(), adu.data(), number(refusal));
        if (sent < 0) break;
    }
    shutdown(socket_.number(), SHUT_RDWR);
    ended_ = true;
}

}  // namespace punctual::bridge
