#include "punctual/live/backup/fetch_stores.hpp"

#include <fmt/format.h>

#include <list>

#include "punctual/host/log_line.hpp"
#include "punctual/live/gateway/store_sender.hpp"
#include "punctual/live/gateway/unseen_backups.hpp"
#include "punctual/live/provisioning/consult.hpp"
#include "punctual/live/provisioning/disk_owner.hpp"
#include "punctual/live/provisioning/left_stores.hpp"
#include "punctual/net/dialer.hpp"
#include "punctual/net/machine_clock.hpp"
#include "punctual/store/sqlite_disk.hpp"

namespace punctual::live {
namespace {

/// Long enough for a gateway's restart.
constexpr Duration time_to_link = 5s;
constexpr Duration time_to_read_a_page = 30s;
/// A new link may lead to another disk, so each begins again.
constexpr int most_links = 3;

/// The copying of one gateway's store.
class StoreFetch {
public:
    StoreFetch(net::Loop& loop, net::Connector connector, Path to, double bytes_per_s)
        : to_(std::move(to)),
          bytes_per_s_(bytes_per_s),
          next_request_(loop, [this] { ask(); }),
          patience_(loop, [this] { fail(dialer_.link() != nullptr ? "its disk does not answer" : dialer_.failure()); }),
          dialer_(loop, std::move(connector),
                  {[this] { begin(); }, [this](ByteView message) { on_message(message); }, [this] { on_close(); }}) {
        patience_.set_after(time_to_link);
    }

    [[nodiscard]] bool has_ended() const { return failure_.has_value(); }
    /// Once it has ended. Empty if the copy is whole.
    [[nodiscard]] std::string failure() const { return failure_.value_or(""); }

private:
    void begin() {
        if (++links_ > most_links) return fail("its link keeps breaking, or it runs an earlier release");
        page_.clear();
        copy_.reset();
        copy_.emplace(to_);
        ask();
    }

    void ask() {
        Buffer message;
        dialer_.link()->send(encode_message<FromBackup>(message, SliceWanted{}));
        patience_.set_after(time_to_read_a_page);
    }

    void on_message(ByteView message) {
        const std::optional<ToBackup> decoded = decode_message<ToBackup>(message);
        if (!decoded) return fail("it runs another release");
        const auto& slice = std::get<StoreSlice>(*decoded);
        page_.insert(page_.end(), slice.bytes.begin(), slice.bytes.end());
        next_request_.set_after(from_seconds(static_cast<double>(slice.bytes.size()) / bytes_per_s_));
        if (!slice.ends_page) return;
        const CopyPage page = decode<CopyPage>(view(page_)).value_or(CopyPage{.failure = "it runs another release"});
        page_.clear();
        if (!page.failure.empty()) return fail(page.failure);
        copy_->add(page);
        if (!page.next) end("");
    }

    void on_close() {
        next_request_.cancel();
        if (!has_ended()) patience_.set_after(time_to_link);
    }

    void fail(const std::string& why) {
        end(why);
        std::filesystem::remove_all(to_);
    }

    void end(const std::string& failure) {
        failure_ = failure;
        next_request_.cancel();
        patience_.cancel();
        copy_.reset();
        dialer_.stop();
    }

    Path to_;
    double bytes_per_s_;
    int links_ = 0;
    Buffer page_;
    std::optional<DiskCopy> copy_;
    std::optional<std::string> failure_;
    net::Timer next_request_;
    net::Timer patience_;
    net::Dialer dialer_;
};

/// Returns why the store can't be read, or nothing.
std::string copy_local_store(const Path& from, const Path& to) {
    std::optional<DiskReader> reader;
    try {
        reader.emplace(from);
    } catch (const std::runtime_error& error) {
        return error.what();
    }
    DiskCopy copy(to);
    CopyPage page{.next = CopyPage::Place{}};
    while (page.next) {
        page = reader->read_page(*page.next);
        if (page.failure.empty()) copy.add(page);
    }
    if (!page.failure.empty()) std::filesystem::remove_all(to);
    return page.failure;
}

void leave_word(const Path& gateway_folder, const std::string& who) try {
    UnseenBackups unseen = UnseenBackups::in(gateway_folder);
    unseen.backups.push_back({who, net::utc_now()});
    net::write_private_file(gateway_folder / UnseenBackups::name, host::setup_text(unseen));
} catch (const std::system_error& error) {
    host::log_line(fmt::format("the audit trail will not show this backup: {}", error.what()));
}

}  // namespace

std::map<std::string, std::string> fetch_stores(const StateFolder& state, const client::Addresses& gateways,
                                                const StateFolder& copy, double bytes_per_s) {
    net::Loop loop;
    loop.stop_on_signals();
    const client::Access access{gateways, access_with_authority(state, backup_role).credential};
    std::map<std::string, StoreFetch> fetches;
    for (const auto& [name, endpoint] : gateways.gateways) {
        fetches.try_emplace(name, loop, gateway_connector(loop, access, name, net::Handshake::in_turn),
                            copy.gateway(name) / disk_folder, bytes_per_s);
    }
    const auto have_ended = [&] {
        return std::ranges::all_of(fetches, [](const auto& each) { return each.second.has_ended(); });
    };
    if (!loop.run_until(have_ended, std::chrono::years{1})) throw std::runtime_error("the backup was stopped");

    const std::set<std::string> local = local_gateways(state);
    std::map<std::string, std::string> missing;
    for (const auto& [name, fetch] : fetches) {
        std::string failure = fetch.failure();
        if (!failure.empty() && local.contains(name)) {
            failure = copy_local_store(last_disk_of(state.gateway(name)), copy.gateway(name) / disk_folder);
            if (failure.empty() && !may_have_left_store(state, name)) {
                leave_word(state.gateway(name), net::identity_of(access.credential).name);
            } else if (failure.empty()) {
                failure =
                    fetch.failure() +
                    ". In its place is the one in the state folder, which is old if the gateway has run from a copy";
            }
        }
        if (!failure.empty()) missing[name] = failure;
    }
    return missing;
}

}  // namespace punctual::live
