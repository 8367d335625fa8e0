// A bill gives only what a majority holds, so even a reader must sometimes copy rows from one home to others.
// It cannot be trusted with the rows themselves. It carries a voucher: a write that a relay has made from its
// own store, and signed. Rows merge by their largest totals, so an old voucher is as harmless as a late copy.
#pragma once

#include "ledger/service/codec.h"

namespace sidelink::ledger {

// For whatever this relay has under the keys of the rows in `wanted`.
Result<std::string> make_voucher(const Question& wanted, const wire::Identity& relay,
                                 const std::function<Result<Answer>(const Question&)>& answer);
// An error unless a relay of this fleet made it.
Result<Question> open_voucher(std::string_view voucher, const wire::Trust& trust);

// Whether that reader may ask this with no voucher: it writes nothing, or only a stamp of its own.
bool is_open_to_reader(uint32_t reader, const Question& question);

inline constexpr const char* kOnlyReads = "a reader's key cannot change the ledger; use an operator's";

}  // namespace sidelink::ledger
