#include "ledger/replica/pieces.h"

namespace sidelink::ledger {
namespace {

// Fills one piece, and counts its bytes as a message has them.
class PieceWriter {
 public:
  PieceWriter(Page& page, size_t room) : page_(page), room_(room) { bytes_.reserve(2 * kMessageBytesMax); }

  // Each says whether that has fitted. If not, the piece is full.
  bool add(Row& row) {
    put_row(out_, row, page_.rows.empty() ? RowKey{} : page_.rows.back().key);
    if (bytes_.size() <= room_) page_.rows.push_back(std::move(row));
    return bytes_.size() <= room_;
  }

  // A car that is alone in its piece does without the live rows that have no room.
  bool add(const Summary& summary, Level level, std::span<const Row> live) {
    put_key(out_, summary.key, page_.summaries.empty() ? RowKey{} : page_.summaries.back().key, level);
    out_.put(summary.digest);
    const size_t rows_before = page_.rows.size();
    const bool whole = bytes_.size() <= room_ && std::ranges::all_of(live, [&](Row row) { return add(row); });
    if (!whole && !page_.summaries.empty()) {
      page_.rows.resize(rows_before);
      return false;
    }
    page_.summaries.push_back(summary);
    return true;
  }

 private:
  Page& page_;
  const size_t room_;
  Bytes bytes_;
  ByteWriter out_{bytes_};
};

}  // namespace

Listing listing_for(const ListRequest& request) {
  constexpr size_t kRowBytesUsual = 20;
  constexpr size_t kSummaryBytesUsual = 12;
  const size_t bytes = request.pieces * kPayloadBytesMax;
  return {.range = request.range,
          .level = request.level,
          .limit = bytes / (request.level == Level::kEntry ? kRowBytesUsual : kSummaryBytesUsual),
          .live_for = request.live_for,
          .rows_enough = bytes / kRowBytesUsual};
}

std::optional<RowKey> key_after(const Page& page, Level level) {
  return key_after(level == Level::kEntry ? page.rows.back().key : page.summaries.back().key, level);
}

std::vector<ListReply> cut_into_pieces(const ListRequest& request, const ListReply& heading, Page page) {
  const size_t room = kMessageBytesMax - encode({.body = heading}).size();
  std::span<Row> rows = page.rows;
  std::span<const Summary> summaries = page.summaries;
  const auto add_next = [&](PieceWriter& writer) {
    const RowKey last =
        branch(summaries.empty() ? rows.front().key : summaries.front().key, request.level).last;
    while (!summaries.empty() && !rows.empty() && rows.front().key < summaries.front().key)
      rows = rows.subspan(1);
    const size_t count =
        std::ranges::find_if(rows, [&](const Row& row) { return last < row.key; }) - rows.begin();
    if (summaries.empty() ? !writer.add(rows.front())
                          : !writer.add(summaries.front(), request.level, rows.first(count)))
      return false;
    rows = rows.subspan(count);
    if (!summaries.empty()) summaries = summaries.subspan(1);
    return true;
  };
  const auto any_left = [&] { return request.level == Level::kEntry ? !rows.empty() : !summaries.empty(); };

  std::vector<ListReply> pieces;
  for (RowKey from = request.range.first;;) {
    ListReply& piece = pieces.emplace_back(heading);
    PieceWriter writer(piece.page, room);
    while (any_left() && add_next(writer)) {
    }
    piece.from = from;
    piece.page.days_swept = page.days_swept;
    piece.page.more = page.more || any_left();
    piece.last = !any_left() || pieces.size() == request.pieces;
    if (piece.last) return pieces;
    from = key_after(piece.page, request.level).value();
  }
}

void JoinedPieces::add(ListReply piece) {
  const RowKey from = piece.from;
  early_.insert({from, std::move(piece)});
  while (!ended_) {
    auto next = early_.extract(next_);
    if (!next) return;
    Page& part = next.mapped().page;
    const std::optional<RowKey> after =
        next.mapped().last ? std::nullopt : key_after(part, next.mapped().level);
    begun_ = true;
    ended_ = !after;
    next_ = after.value_or(next_);
    page_.more = part.more;
    page_.days_swept = part.days_swept;
    page_.summaries.insert(page_.summaries.end(), part.summaries.begin(), part.summaries.end());
    std::ranges::move(part.rows, std::back_inserter(page_.rows));
  }
}

}  // namespace sidelink::ledger
