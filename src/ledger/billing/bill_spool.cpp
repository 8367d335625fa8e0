#include "ledger/billing/bill_spool.h"

#include <fcntl.h>
#include <unistd.h>

#include <cstdlib>
#include <deque>
#include <filesystem>
#include <queue>

namespace sidelink::ledger {
namespace {

constexpr size_t kBlockBytes = 16 << 10;

auto order_of(const BillLine& line) { return std::tuple(line.car, line.day, line.stream, line.site); }

Result<> append(const Descriptor& file, ByteView bytes) {
  while (!bytes.empty()) {
    const ssize_t written = write(file.get(), bytes.data(), bytes.size());
    if (written < 0 && errno != EINTR)
      return fail("cannot write the bill's temporary file: {}; TMPDIR names its folder", last_error());
    if (written > 0) bytes = bytes.subspan(written);
  }
  return {};
}

}  // namespace

Result<Descriptor> temporary_file() {
  std::error_code error;
  const std::filesystem::path folder = std::filesystem::temp_directory_path(error);
  if (error) return fail("a bill this long needs a temporary file, and TMPDIR names no folder");
  std::string name = folder / "sidelink-bill-XXXXXX";
  Descriptor file(mkostemp(name.data(), O_CLOEXEC));
  if (!file) return fail("{}: cannot make a temporary file there: {}", folder.string(), last_error());
  unlink(name.c_str());
  return file;
}

class BillSpool::RunReader {
 public:
  RunReader(const Descriptor& file, std::span<const Block> blocks) : file_(file), blocks_(blocks) {}

  // Moves on to the next line, and gives false at the end of the run.
  Result<bool> advance() {
    if (taken_ == bytes_.size()) {
      if (blocks_.empty()) return false;
      bytes_.resize(blocks_.front().bytes);
      if (pread(file_.get(), bytes_.data(), bytes_.size(), blocks_.front().offset) != std::ssize(bytes_))
        return fail("cannot read the bill's temporary file: {}", last_error());
      blocks_ = blocks_.subspan(1);
      taken_ = 0;
    }
    ByteReader in(ByteView(bytes_).subspan(taken_));
    line_ = get_line(in);
    taken_ = bytes_.size() - in.remaining();
    return true;
  }

  const BillLine& line() const { return line_; }

 private:
  const Descriptor& file_;
  std::span<const Block> blocks_;
  Bytes bytes_;
  size_t taken_ = 0;
  BillLine line_;
};

Result<> BillSpool::add(std::span<const BillLine> lines) {
  for (const BillLine& line : lines) {
    add_figures(total_, line);
    bill_.add(line);
    if (bill_.size() < run_lines_) continue;
    if (Result<> written = write_run(); !written) return written;
  }
  return {};
}

Result<> BillSpool::write_run() {
  if (!file_) {
    Result<Descriptor> made = temporary_file();
    if (!made) return fail(made.error());
    file_ = std::move(*made);
  }
  const std::vector<BillLine> lines = bill_.take();
  std::vector<Block>& blocks = runs_.emplace_back();
  Bytes block;
  for (const BillLine& line : lines) {
    ByteWriter out(block);
    put_line(out, line);
    if (block.size() < kBlockBytes && &line != &lines.back()) continue;
    if (Result<> written = append(file_, block); !written) return written;
    blocks.push_back({file_bytes_, block.size()});
    file_bytes_ += std::ssize(block);
    block.clear();
  }
  return {};
}

Result<> BillSpool::for_each(const LineVisitor& visit) {
  if (!runs_.empty()) return write_run().and_then([&] { return merge_runs(visit); });
  if (whole_.empty()) whole_ = bill_.take();
  for (const BillLine& line : whole_) {
    if (Result<> visited = visit(line); !visited) return visited;
  }
  return {};
}

Result<std::vector<BillLine>> BillSpool::all() {
  std::vector<BillLine> lines;
  const auto keep = [&](const BillLine& line) {
    lines.push_back(line);
    return Result<>();
  };
  return for_each(keep).map([&] { return std::move(lines); });
}

Result<> BillSpool::merge_runs(const LineVisitor& visit) const {
  const auto later = [](const RunReader* a, const RunReader* b) {
    return order_of(a->line()) > order_of(b->line());
  };
  std::priority_queue<RunReader*, std::vector<RunReader*>, decltype(later)> next(later);
  const auto advance = [&](RunReader& reader) {
    return reader.advance().map([&](bool more) {
      if (more) next.push(&reader);
    });
  };
  std::deque<RunReader> readers;
  for (const std::vector<Block>& run : runs_) {
    if (Result<> read = advance(readers.emplace_back(file_, run)); !read) return read;
  }
  std::optional<BillLine> sum;
  while (!next.empty()) {
    RunReader& reader = *next.top();
    next.pop();
    sum ? add_figures(*sum, reader.line()) : void(sum = reader.line());
    if (Result<> read = advance(reader); !read) return read;
    if (!next.empty() && order_of(next.top()->line()) == order_of(*sum)) continue;
    if (Result<> visited = visit(*std::exchange(sum, std::nullopt)); !visited) return visited;
  }
  return {};
}

}  // namespace sidelink::ledger
