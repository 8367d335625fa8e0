// Questions and answers as the bodies of HTTP requests and responses.
#pragma once

#include "ledger/query/query.h"

namespace sidelink::ledger {

// The paths carry the format's version.
inline constexpr const char* kBatchPath = "/v6/ledger";
inline constexpr const char* kStatusPath = "/v1/status";
inline constexpr const char* kWriteOffPath = "/v3/write-off";
inline constexpr const char* kVouchPath = "/v1/vouch";  // see voucher.h
inline constexpr const char* kVouchedPath = "/v1/vouched";
inline constexpr const char* kDeliveryPath = "/v1/delivery";  // see fleet/depot.h
inline constexpr const char* kBodyType = "application/octet-stream";
inline constexpr size_t kQuestionBytesMax = 4096 + std::max(kCarDaysMax * kKeyBytes, kWriteBytesMax);
// A file is put in pieces of at most this size; see arrivals.h.
inline constexpr size_t kPieceBytesMax = 8 << 20;

// An operator's word that a relay is to catch up without these sites.
struct WriteOff {
  std::vector<SiteId> sites;
  std::optional<WallTime> loss_accepted;  // when the operator agreed to go past the cover
};

std::string encode(const Question& question);
std::string encode(const Answer& answer);
std::string encode(const WriteOff& order);
Result<WriteOff> decode_write_off(std::string_view body);
Result<Question> decode_question(std::string_view body);
Result<Answer> decode_answer(std::string_view body);

// A batch has the bodies of several questions. Its reply has a part for each of the first few: the body of
// its answer, or why there is none.
inline constexpr size_t kPartOverheadMax = 11;
void put_part(std::string& batch, const Result<std::string>& part);
Result<std::vector<Result<std::string>>> decode_parts(std::string_view batch);

}  // namespace sidelink::ledger
