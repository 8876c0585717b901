#pragma once

#include <list>
#include <variant>

#include "punctual/net/link.hpp"
#include "punctual/store/sqlite_store.hpp"
#include "punctual/wire/message.hpp"

namespace punctual::live {

/// A link from the plant's authority is for a backup if the name in its certificate begins so.
inline constexpr std::string_view backup_role = "backup";

/// Asks for the next `StoreSlice`. A link's first is from the start of the store.
struct SliceWanted {
    static auto fields(auto& /*self*/) { return std::tie(); }
};
/// A part of an encoded `CopyPage`.
struct StoreSlice {
    ByteView bytes;
    bool ends_page = false;
    static auto fields(auto& self) { return std::tie(self.bytes, self.ends_page); }
};
using FromBackup = std::variant<SliceWanted>;
using ToBackup = std::variant<StoreSlice>;

/// A gateway's end of `punctual backup`. It sends only when it is asked, and so little that no reading waits for it.
class StoreSender {
public:
    explicit StoreSender(SqliteStore& store) : store_(store) {}

    void accept(std::unique_ptr<net::Link> link);

private:
    struct Session {
        std::unique_ptr<net::Link> link;
        std::optional<CopyPage::Place> next = CopyPage::Place{};  ///< Nothing while a page is read, and after the last.
        Buffer page;
        std::size_t sent = 0;
    };

    void on_request(const std::shared_ptr<Session>& session);
    static void send_slice(Session& session);

    SqliteStore& store_;
    std::list<std::shared_ptr<Session>> sessions_;
};

}  // namespace punctual::live
