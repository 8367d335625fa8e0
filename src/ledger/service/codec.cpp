#include "ledger/service/codec.h"

#include "ledger/bill.h"

namespace sidelink::ledger {
namespace {

using std::chrono::sys_days;

void put_day(ByteWriter& out, sys_days day) {
  out.put(static_cast<uint32_t>(day.time_since_epoch().count()));
}

sys_days get_day(ByteReader& in) {
  return sys_days{std::chrono::days{static_cast<int32_t>(in.get<uint32_t>())}};
}

template <typename Id>
void put_optional(ByteWriter& out, std::optional<Id> id) {
  out.put(static_cast<uint8_t>(id.has_value()));
  if (id) out.put(*id);
}

template <typename Id>
std::optional<Id> get_optional(ByteReader& in) {
  return in.get<uint8_t>() != 0 ? std::optional(in.get<Id>()) : std::nullopt;
}

void put_line(ByteWriter& out, const BillLine& line) {
  out.put(line.car);
  out.put_varint(raw(line.stream));
  out.put(line.site);
  put_day(out, line.day);
  put_figures(out, line);
}

BillLine get_line(ByteReader& in) {
  BillLine line{in.get<CarId>(), StreamId{in.get_varint()}, in.get<SiteId>(), get_day(in)};
  get_figures(in, line);
  return line;
}

}  // namespace

std::string encode(const Question& question) {
  Bytes bytes;
  ByteWriter out(bytes);
  out.put(question.layout);
  out.put(question.shard);
  out.put(question.want);
  put_day(out, question.filter.day_first);
  put_day(out, question.filter.day_last);
  put_optional(out, question.filter.car);
  put_optional(out, question.filter.stream);
  put_optional(out, question.filter.site);
  out.put(question.filter.section);
  out.put_varint(question.filter.closed.size());
  for (const StreamId statement : question.filter.closed) out.put(statement);
  const Grouping& by = question.grouping;
  for (const bool field : {by.car, by.stream, by.site, by.day, by.month})
    out.put(static_cast<uint8_t>(field));
  if (question.want == Question::Want::kWrite) put_rows(out, question.rows);
  for (const RowKey& key : question.car_days) put_key(out, key, {}, Level::kCar);
  return {bytes.begin(), bytes.end()};
}

Result<Question> decode_question(std::string_view body) {
  ByteReader in(bytes_of(body));
  Question question{.layout = in.get<uint64_t>(), .shard = in.get<Shard>(), .want = in.get<Question::Want>()};
  question.filter = {get_day(in),
                     get_day(in),
                     get_optional<CarId>(in),
                     get_optional<StreamId>(in),
                     get_optional<SiteId>(in),
                     in.get<Section>()};
  for (uint64_t count = in.get_varint(); count > 0 && in.ok(); --count)
    question.filter.closed.push_back(in.get<StreamId>());
  Grouping& by = question.grouping;
  for (bool* field : {&by.car, &by.stream, &by.site, &by.day, &by.month}) *field = in.get<uint8_t>() != 0;
  if (question.want == Question::Want::kWrite) question.rows = get_rows(in);
  if (std::ranges::any_of(question.rows, [&](const Row& row) { return row.key.shard() != question.shard; }))
    in.reject();
  while (in.remaining() > 0) {
    const RowKey key = get_key(in, {}, Level::kCar);
    if (key.shard() != question.shard || (!question.car_days.empty() && !(question.car_days.back() < key)))
      in.reject();
    question.car_days.push_back(key);
  }
  if (!in.finished() || question.want > Question::Want::kWrite || question.car_days.size() > kCarDaysMax)
    return fail("the question is malformed");
  if (question.want == Question::Want::kRows && question.car_days.empty())
    return fail("a question for entries must name their cars and days");
  return question;
}

std::string encode(std::span<const SiteId> sites) {
  Bytes bytes;
  for (const SiteId site : sites) ByteWriter(bytes).put(site);
  return {bytes.begin(), bytes.end()};
}

Result<std::vector<SiteId>> decode_sites(std::string_view body) {
  ByteReader in(bytes_of(body));
  std::vector<SiteId> sites;
  while (in.remaining() > 0) sites.push_back(in.get<SiteId>());
  if (!in.finished() || sites.size() > wire::kSitesMax) return fail("the list of sites is malformed");
  return sites;
}

std::string encode(const Answer& answer) {
  Bytes bytes;
  ByteWriter out(bytes);
  out.put(static_cast<uint8_t>(answer.lives.size()));
  for (const SiteIncarnation& known : answer.lives) {
    out.put(known.site);
    out.put(known.incarnation);
  }
  out.put_varint(answer.car_days.size());
  RowKey before;
  for (const auto& [summary, lines] : answer.car_days) {
    put_key(out, summary.key, before, Level::kCar);
    out.put(summary.digest);
    out.put_varint(lines.size());
    for (const BillLine& line : lines) put_line(out, line);
    before = summary.key;
  }
  // The count tells a whole answer from one that was cut short between two rows.
  out.put_varint(answer.rows.size());
  put_rows(out, answer.rows);
  return {bytes.begin(), bytes.end()};
}

Result<Answer> decode_answer(std::string_view body) {
  ByteReader in(bytes_of(body));
  Answer answer;
  for (auto lives = in.get<uint8_t>(); lives > 0; --lives)
    answer.lives.push_back({in.get<SiteId>(), in.get<Incarnation>()});
  RowKey key;
  for (uint64_t car_days = in.get_varint(); car_days > 0 && in.ok(); --car_days) {
    key = get_key(in, key, Level::kCar);
    Answer::CarDay& car_day = answer.car_days.emplace_back(Answer::CarDay{{key, in.get<uint64_t>()}});
    for (uint64_t lines = in.get_varint(); lines > 0 && in.ok(); --lines)
      car_day.lines.push_back(get_line(in));
  }
  const uint64_t rows = in.get_varint();
  answer.rows = get_rows(in);
  if (!in.finished() || answer.rows.size() != rows) return fail("its answer is malformed");
  return answer;
}

}  // namespace sidelink::ledger
