#include "punctual/core/bare_receipts.hpp"

#include <boost/crc.hpp>

namespace punctual {

void PayloadCheck::add(const PayloadBytes& payload) {
    boost::crc_ccitt_false_t crc(value_);
    crc.process_byte(static_cast<std::uint8_t>(payload.size()));
    crc.process_bytes(payload.data(), payload.size());
    value_ = crc.checksum();
}

std::optional<std::vector<Arrival>> BareReceipts::completed(const Commands& commands) const {
    std::vector<Arrival> whole = receipts;
    PayloadCheck known;
    for (Arrival& receipt : whole) {
        const Payload* payload = commands(receipt.flow, receipt.serial);
        if (payload == nullptr) return std::nullopt;
        receipt.payload = {*payload, receipt.payload.label};
        known.add(*payload);
    }
    if (known.value() != check) return std::nullopt;
    return whole;
}

}  // namespace punctual
