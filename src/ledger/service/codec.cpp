#include "ledger/service/codec.h"

#include "ledger/query/bill.h"
#include "ledger/query/transfer.h"

namespace sidelink::ledger {
namespace {

using std::chrono::sys_days;

constexpr uint8_t kReferral = 255;  // in place of the count of lives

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

void put_content(ByteWriter& out, ByteView content) {
  out.put_varint(content.size());
  out.put_bytes(content);
}

Bytes get_content(ByteReader& in) {
  const ByteView content = in.get_bytes(in.get_varint());
  return {content.begin(), content.end()};
}

void put_file_part(ByteWriter& out, const Question& question) {
  out.put_varint(question.extent.offset);
  out.put_varint(question.extent.bytes);
  if (question.want == Question::Want::kPut) put_content(out, *question.content);
}

void get_file_part(ByteReader& in, Question& question) {
  question.extent = {in.get_varint(), in.get_varint()};
  const bool puts = question.want == Question::Want::kPut;
  if (puts) question.content = std::make_shared<const Bytes>(get_content(in));
  const size_t files = question.filter.closed.size();
  if (files > kFilesAskedMax || (puts && files != 1) ||
      std::max(question.extent.offset, question.extent.bytes) > kDayFileBytesMax)
    in.reject();
}

}  // namespace

std::string encode(const Question& question) {
  Bytes bytes;
  ByteWriter out(bytes);
  out.put(question.layout);
  out.put(question.shard);
  out.put(question.want);
  out.put_varint(question.epoch);
  out.put_varint(raw(question.cut));
  put_day(out, question.filter.day_first);
  put_day(out, question.filter.day_last);
  put_optional(out, question.filter.car);
  put_optional(out, question.filter.stream);
  put_optional(out, question.filter.site);
  out.put(question.filter.section);
  out.put_varint(question.filter.closed.size());
  for (const StreamId statement : question.filter.closed) out.put(statement);
  out.put(question.filter.car_first);
  out.put(question.filter.car_last);
  const Grouping& by = question.grouping;
  for (const bool field :
       {by.car, by.stream, by.site, by.day, by.month, question.live_apart, question.last_resort})
    out.put(static_cast<uint8_t>(field));
  if (question.is_about_files()) put_file_part(out, question);
  if (question.want == Question::Want::kWrite) put_rows(out, question.rows);
  for (const RowKey& key : question.car_days) put_key(out, key, {}, Level::kCar);
  return {bytes.begin(), bytes.end()};
}

Result<Question> decode_question(std::string_view body) {
  ByteReader in(bytes_of(body));
  Question question{.layout = in.get<uint64_t>(), .shard = in.get<Shard>()};
  question.want = in.get<Question::Want>();
  question.epoch = static_cast<EpochNumber>(in.get_varint());
  question.cut = Cut{in.get_varint()};
  question.filter = {get_day(in),
                     get_day(in),
                     get_optional<CarId>(in),
                     get_optional<StreamId>(in),
                     get_optional<SiteId>(in),
                     in.get<Section>()};
  for (uint64_t count = in.get_varint(); count > 0 && in.ok(); --count)
    question.filter.closed.push_back(in.get<StreamId>());
  question.filter.car_first = in.get<CarId>();
  question.filter.car_last = in.get<CarId>();
  Grouping& by = question.grouping;
  for (bool* field :
       {&by.car, &by.stream, &by.site, &by.day, &by.month, &question.live_apart, &question.last_resort})
    *field = in.get<uint8_t>() != 0;
  if (question.is_about_files()) get_file_part(in, question);
  if (question.want == Question::Want::kWrite) question.rows = get_rows(in);
  if (std::ranges::any_of(question.rows, [&](const Row& row) { return row.key.shard() != question.shard; }))
    in.reject();
  while (in.remaining() > 0) {
    const RowKey key = get_key(in, {}, Level::kCar);
    if (key.shard() != question.shard || (!question.car_days.empty() && !(question.car_days.back() < key)))
      in.reject();
    question.car_days.push_back(key);
  }
  if (!in.finished() || question.want > Question::Want::kPut || question.car_days.size() > kCarDaysMax)
    return fail("the question is malformed");
  if (question.want == Question::Want::kRows && question.car_days.empty())
    return fail("a question for entries must name their cars and days");
  return question;
}

std::string encode(const WriteOff& order) {
  Bytes bytes;
  ByteWriter out(bytes);
  out.put(static_cast<uint8_t>(order.loss_accepted.has_value()));
  if (order.loss_accepted) out.put_varint(order.loss_accepted->time_since_epoch().count());
  for (const SiteId site : order.sites) out.put(site);
  return {bytes.begin(), bytes.end()};
}

Result<WriteOff> decode_write_off(std::string_view body) {
  ByteReader in(bytes_of(body));
  WriteOff order;
  if (in.get<uint8_t>() != 0) order.loss_accepted = WallTime{std::chrono::seconds(in.get_varint())};
  while (in.remaining() > 0) order.sites.push_back(in.get<SiteId>());
  if (!in.finished() || order.sites.size() > wire::kSitesMax) return fail("the list of sites is malformed");
  return order;
}

std::string encode(const Answer& answer) {
  Bytes bytes;
  ByteWriter out(bytes);
  if (answer.referral) {
    out.put(kReferral);
    put_epoch(out, *answer.referral);
    return {bytes.begin(), bytes.end()};
  }
  out.put(static_cast<uint8_t>(answer.lives.size()));
  for (const SiteIncarnation& known : answer.lives) {
    out.put(known.site);
    out.put(known.incarnation);
  }
  out.put_varint(answer.car_days.size());
  RowKey before;
  for (const auto& [summary, lines, weight] : answer.car_days) {
    put_key(out, summary.key, before, Level::kCar);
    out.put(summary.digest);
    out.put_varint(weight);
    out.put_varint(lines.size());
    for (const BillLine& line : lines) put_line(out, line);
    before = summary.key;
  }
  out.put_varint(answer.files.size());
  for (const DayLabel& label : answer.files) put_label(out, label);
  out.put_varint(answer.contents.size());
  for (const Bytes& content : answer.contents) put_content(out, content);
  // The count tells a whole answer from one that was cut short between two rows.
  out.put_varint(answer.rows.size());
  put_rows(out, answer.rows);
  return {bytes.begin(), bytes.end()};
}

Result<Answer> decode_answer(std::string_view body) {
  ByteReader in(bytes_of(body));
  Answer answer;
  auto lives = in.get<uint8_t>();
  if (lives == kReferral) {
    answer.referral = get_epoch(in);
    if (!in.finished() || answer.referral->homes.empty()) return fail("its answer is malformed");
    return answer;
  }
  for (; lives > 0; --lives) answer.lives.push_back({in.get<SiteId>(), in.get<Incarnation>()});
  RowKey key;
  for (uint64_t car_days = in.get_varint(); car_days > 0 && in.ok(); --car_days) {
    key = get_key(in, key, Level::kCar);
    Answer::CarDay& car_day = answer.car_days.emplace_back(Answer::CarDay{{key, in.get<uint64_t>()}});
    car_day.weight = in.get_varint();
    for (uint64_t lines = in.get_varint(); lines > 0 && in.ok(); --lines)
      car_day.lines.push_back(get_line(in));
  }
  for (uint64_t count = in.get_varint(); count > 0 && in.ok(); --count) answer.files.push_back(get_label(in));
  for (uint64_t count = in.get_varint(); count > 0 && in.ok(); --count)
    answer.contents.push_back(get_content(in));
  const uint64_t rows = in.get_varint();
  answer.rows = get_rows(in);
  if (!in.finished() || answer.rows.size() != rows) return fail("its answer is malformed");
  return answer;
}

void put_part(std::string& batch, const Result<std::string>& part) {
  const std::string& body = part ? *part : part.error().message;
  Bytes head;
  ByteWriter out(head);
  out.put(static_cast<uint8_t>(part.has_value()));
  out.put_varint(body.size());
  batch.append(head.begin(), head.end()).append(body);
}

Result<std::vector<Result<std::string>>> decode_parts(std::string_view batch) {
  ByteReader in(bytes_of(batch));
  std::vector<Result<std::string>> parts;
  while (in.remaining() > 0) {
    const bool given = in.get<uint8_t>() != 0;
    const ByteView bytes = in.get_bytes(in.get_varint());
    std::string body(bytes.begin(), bytes.end());
    parts.push_back(given ? Result<std::string>(std::move(body)) : fail(Error{std::move(body)}));
  }
  if (!in.finished() || parts.empty()) return fail("the batch is malformed");
  return parts;
}

}  // namespace sidelink::ledger
