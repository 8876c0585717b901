#include "punctual/bridge/modbus_session.hpp"

#include <modbus.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/socket.h>

#include <algorithm>
#include <boost/endian/conversion.hpp>

#include "punctual/net/address_ranges.hpp"

namespace punctual::bridge {
namespace {

// Places in a request, whose first 7 bytes are the MBAP header.
constexpr std::size_t protocol_at = 2;
constexpr std::size_t length_at = 4;
constexpr std::size_t unit_at = 6;  ///< The header's length counts from here.
constexpr std::size_t function_at = 7;
constexpr std::size_t address_at = 8;
constexpr std::size_t count_at = 10;  ///< A single write has its value here.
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

struct Function {
    enum class Kind : std::uint8_t { block_read, single_write, block_write };

    int code;
    Table table;
    Kind kind;
    std::size_t most;
};
using enum Function::Kind;

constexpr std::array<Function, 8> functions{{
    {MODBUS_FC_READ_COILS, Table::coil, block_read, MODBUS_MAX_READ_BITS},
    {MODBUS_FC_READ_DISCRETE_INPUTS, Table::discrete, block_read, MODBUS_MAX_READ_BITS},
    {MODBUS_FC_READ_HOLDING_REGISTERS, Table::holding, block_read, MODBUS_MAX_READ_REGISTERS},
    {MODBUS_FC_READ_INPUT_REGISTERS, Table::input, block_read, MODBUS_MAX_READ_REGISTERS},
    {MODBUS_FC_WRITE_SINGLE_COIL, Table::coil, single_write, 1},
    {MODBUS_FC_WRITE_SINGLE_REGISTER, Table::holding, single_write, 1},
    {MODBUS_FC_WRITE_MULTIPLE_COILS, Table::coil, block_write, MODBUS_MAX_WRITE_BITS},
    {MODBUS_FC_WRITE_MULTIPLE_REGISTERS, Table::holding, block_write, MODBUS_MAX_WRITE_REGISTERS},
}};

/// libmodbus would refuse a bad count too, but only after a sleep, and it would discard the requests behind it.
Refusal parse(const Adu& adu, std::size_t length, ModbusRequest& request) {
    request.function = adu[function_at];
    const auto* function = std::ranges::find(functions, request.function, &Function::code);
    if (function == functions.end()) return Refusal::illegal_function;
    const bool bits = has_bits(function->table);
    const std::size_t count = function->kind == single_write ? 1 : word_at(adu, count_at);
    const std::size_t bytes = bits ? (count + 7) / 8 : 2 * count;
    const bool fits = function->kind == block_write ? length == values_at + bytes && adu[byte_count_at] == bytes
                                                    : length == byte_count_at;
    if (count == 0 || count > function->most || !fits) return Refusal::illegal_value;
    request.writes = function->kind != block_read;
    request.first = {adu[unit_at], word_at(adu, address_at), function->table};
    request.words.resize(count);
    if (function->kind == single_write) {
        constexpr std::uint16_t coil_on = 0xff00;
        const std::uint16_t value = word_at(adu, count_at);
        if (bits && value != 0 && value != coil_on) return Refusal::illegal_value;
        request.words[0] = bits ? value / coil_on : value;
    }
    for (std::size_t i = 0; function->kind == block_write && i < count; ++i)
        request.words[i] = bits ? (adu.at(values_at + i / 8) >> (i % 8)) & 1 : word_at(adu, values_at + 2 * i);
    return Refusal::none;
}

/// libmodbus picks the table by the function, so each of the four is a window on just the request's addresses.
int reply(modbus_t* context, const Adu& adu, int length, ModbusRequest& request) {
    const int count = static_cast<int>(request.words.size());
    const int first = request.first.address;
    std::vector<std::uint8_t> bits(request.words.begin(), request.words.end());
    modbus_mapping_t window{.nb_bits = count,
                            .start_bits = first,
                            .nb_input_bits = count,
                            .start_input_bits = first,
                            .nb_input_registers = count,
                            .start_input_registers = first,
                            .nb_registers = count,
                            .start_registers = first,
                            .tab_bits = bits.data(),
                            .tab_input_bits = bits.data(),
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

net::MachineTime ModbusSession::silent_since() const {
    constexpr Duration grace = 2s;
    constexpr Duration handicap = 10s;
    const net::MachineTime last = last_request_;
    return net::machine_now() < accepted_ + grace ? std::max<net::MachineTime>(last, accepted_ - handicap) : last;
}

void ModbusSession::serve(const std::stop_token& stop) {
    const int on = 1;
    setsockopt(socket_.number(), IPPROTO_TCP, TCP_NODELAY, &on, sizeof on);
    const std::unique_ptr<modbus_t, decltype(&modbus_free)> context(modbus_new_tcp(nullptr, 0), modbus_free);
    modbus_set_socket(context.get(), socket_.number());
    const std::string caller = net::peer_address(socket_.number());
    Adu adu{};
    while (const int length = receive(input_, adu)) {
        last_request_ = net::machine_now();
        ModbusRequest request{.reception = input_.reception()};
        request.reception.connection = number_;
        request.reception.caller = caller;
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
