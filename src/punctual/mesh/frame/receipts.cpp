#include "punctual/mesh/frame/receipts.hpp"

#include "punctual/core/status_timing.hpp"

namespace punctual::mesh {
namespace {

/// With a command's usual 60 ms, its controller has the receipt within 150 ms.
constexpr Duration prompt_receipt = 90ms;

}  // namespace

Instant wanted_by(const Message& message) {
    if (message.kind == Kind::proof) return message.expires - notice_life + timing::prompt_proof;
    if (message.kind == Kind::late_reading) return message.expires - late_life;
    return message.kind == Kind::receipt && !message.bundled ? message.expires - notice_life + prompt_receipt
                                                             : message.expires;
}

bool can_join(const Receipts& receipts, const Receipt& next) {
    if (receipts.empty()) return true;
    return receipts.size() < most_bundled_of(next.payload.size()) && next.serial == receipts.back().serial + 1 &&
           next.payload.size() == receipts.back().payload.size() && next.meaning == receipts.back().meaning &&
           next.at - receipts.front().at <= longest_receipt_hold;
}

Message to_message(const Receipts& receipts, const FlowSpec& flow, const MessageKey& key) {
    const Receipt& last = receipts.back();
    const bool bundled = receipts.size() > 1;
    Payload body;
    body.label.meaning = last.meaning;
    if (bundled) put_uint(body, receipts.size(), 1);
    for (const Receipt& receipt : receipts) {
        if (&receipt != &last) put_uint(body, (last.at - receipt.at + bundle_age_unit - 1us) / bundle_age_unit, 1);
        body.insert(body.end(), receipt.payload.begin(), receipt.payload.end());
    }
    return make_message(Kind::receipt, flow, last.serial, body, last.at + notice_life, key, bundled);
}

Receipts receipts_in(const Payload& body, bool bundled, Serial serial, Instant sent) {
    if (!bundled) return {{serial, {body.begin(), body.end()}, sent, body.label.meaning}};
    ByteReader reader(view(body));
    const std::size_t count = reader.take_uint(1);
    if (count < 2 || count > most_bundled || count - 1 > serial || body.size() % count != 0) return {};
    Receipts receipts;
    for (std::size_t later = count; later-- > 0;) {
        const auto age = static_cast<std::int64_t>(later > 0 ? reader.take_uint(1) : 0);
        const ByteView payload = reader.take(body.size() / count - 1);
        receipts.push_back(
            {serial - later, {payload.begin(), payload.end()}, sent - age * bundle_age_unit, body.label.meaning});
    }
    return receipts;
}

}  // namespace punctual::mesh
