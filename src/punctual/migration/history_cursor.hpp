#pragma once

#include "punctual/controller/history.hpp"

namespace punctual::migration {

/// As 0.4.0 stored it, without `unfinished` and `commands_ahead`.
struct CursorOf040 : HistoryCursor {
    static auto fields(auto& self) {
        return std::tie(self.from, self.until, self.batches, self.ahead, self.fail_safes);
    }
};

}  // namespace punctual::migration
