#include "ledger/service/voucher.h"

#include <set>

#include "ledger/query/losses.h"
#include "ledger/service/tls.h"

namespace sidelink::ledger {
namespace {

constexpr std::string_view kLabel = "sidelink voucher 1";

std::string signed_part(std::string_view write) { return std::string(kLabel).append(write); }

}  // namespace

Result<std::string> make_voucher(const Question& wanted, const wire::Identity& relay,
                                 const std::function<Result<Answer>(const Question&)>& answer) {
  std::set<RowKey> keys;
  std::set<RowKey> car_days;
  for (const Row& row : wanted.rows) {
    keys.insert(row.key);
    car_days.insert(branch(row.key, Level::kCar).first);
  }
  if (car_days.empty() || car_days.size() > kCarDaysMax)
    return fail("a voucher is for 1 to {} cars' days", kCarDaysMax);
  Result<Answer> held = answer({.layout = wanted.layout,
                                .shard = wanted.shard,
                                .want = Question::Want::kRows,
                                .car_days = {car_days.begin(), car_days.end()},
                                .epoch = wanted.epoch});
  if (!held) return fail(held.error());
  if (held->referral) return fail("{}", kMoving);
  std::erase_if(held->rows, [&](const Row& row) { return !keys.contains(row.key); });
  const std::string write = encode(Question{.layout = wanted.layout,
                                            .shard = wanted.shard,
                                            .want = Question::Want::kWrite,
                                            .rows = std::move(held->rows),
                                            .epoch = wanted.epoch});
  Bytes head;
  ByteWriter out(head);
  put_credential(out, relay.credential);
  out.put_bytes(relay.sign(bytes_of(signed_part(write))));
  return std::string(head.begin(), head.end()) + write;
}

Result<Question> open_voucher(std::string_view voucher, const wire::Trust& trust) {
  ByteReader in(bytes_of(voucher));
  const wire::Credential signer = wire::get_credential(in);
  const auto signature = in.get_array<sizeof(wire::Signature)>();
  const std::string_view write = voucher.substr(voucher.size() - in.remaining());
  if (!in.ok() || signer.role != wire::Role::kRelay || !trust.accepts(signer, wall_time_now()) ||
      !wire::verify(signer, bytes_of(signed_part(write)), signature))
    return fail("no relay of this fleet vouches for those rows");
  return decode_question(write);
}

bool is_open_to_reader(uint32_t reader, const Question& question) {
  return question.want != Question::Want::kPut && std::ranges::all_of(question.rows, [&](const Row& row) {
           const uint32_t name = stamp_name(row.key);
           return is_stamp(row.key) && name == name_for_reader(reader, name) && row.payload.empty();
         });
}

}  // namespace sidelink::ledger
