#include "punctual/live/gateway/store_sender.hpp"

namespace punctual::live {
namespace {

/// Encrypting and writing one takes the gateway's thread about 0.1 ms.
constexpr std::size_t slice_bytes = 64 << 10;
/// A further one ends the oldest.
constexpr std::size_t most_backups = 4;

}  // namespace

void StoreSender::accept(std::unique_ptr<net::Link> link) {
    if (sessions_.size() == most_backups) sessions_.pop_front();
    const std::weak_ptr weak = sessions_.emplace_back(std::make_shared<Session>(Session{std::move(link)}));
    sessions_.back()->link->start({[this, weak](ByteView message) {
                                       if (decode_message<FromBackup>(message)) return on_request(weak.lock());
                                       sessions_.remove(weak.lock());
                                   },
                                   [this, weak](const std::string& /*reason*/) { sessions_.remove(weak.lock()); }});
}

void StoreSender::on_request(const std::shared_ptr<Session>& session) {
    if (session->sent < session->page.size()) return send_slice(*session);
    const std::optional<CopyPage::Place> from = std::exchange(session->next, std::nullopt);
    if (!from) return;
    store_.read_page(*from, [weak = std::weak_ptr(session)](Buffer page, std::optional<CopyPage::Place> next) {
        const auto asker = weak.lock();
        if (!asker) return;
        asker->next = next;
        asker->page = std::move(page);
        asker->sent = 0;
        send_slice(*asker);
    });
}

void StoreSender::send_slice(Session& session) {
    const ByteView rest = view(session.page).subspan(session.sent);
    const StoreSlice slice{rest.first(std::min(rest.size(), slice_bytes)), rest.size() <= slice_bytes};
    session.sent += slice.bytes.size();
    Buffer message;
    session.link->send(encode_message<ToBackup>(message, slice));
}

}  // namespace punctual::live
