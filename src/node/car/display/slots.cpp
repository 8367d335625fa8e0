#include "node/car/display/slots.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/un.h>

#include <cstring>

#include "base/system_call.h"
#include "node/io/clock.h"

namespace sidelink::node {
namespace {

constexpr int kPrompt = SOCK_NONBLOCK | SOCK_CLOEXEC;
constexpr const char* kSocketSuffix = ".slots";

// `join` is bind() or connect(). The socket is named through its folder, since an address has only 108 bytes.
Result<Descriptor> socket_beside(const std::filesystem::path& pipe,
                                 int (*join)(int, const sockaddr*, socklen_t)) {
  const Descriptor folder(open(pipe.parent_path().c_str(), O_PATH | O_CLOEXEC));
  const std::string name =
      fmt::format("/proc/self/fd/{}/{}{}", folder.get(), pipe.filename().string(), kSocketSuffix);
  sockaddr_un address{AF_UNIX};
  if (name.copy(address.sun_path, sizeof address.sun_path - 1) < name.size())
    return fail("{}: the name is too long for a socket beside it", pipe.string());
  Descriptor end(socket(AF_UNIX, SOCK_SEQPACKET | kPrompt, 0));
  if (end && join(end.get(), reinterpret_cast<sockaddr*>(&address), sizeof address) == 0) return end;
  return fail("{}{}: {}", pipe.string(), kSocketSuffix, last_error());
}

// A loan, with room for a descriptor.
struct Parcel {
  Loan loan;
  alignas(cmsghdr) std::array<char, CMSG_SPACE(sizeof(int))> rights{};
  iovec part{&loan, sizeof loan};
  msghdr message{nullptr, 0, &part, 1, rights.data(), rights.size()};
};

SlotMemory map_slots(const Descriptor& file, media::PictureSize size, int access) {
  const size_t bytes = kSlots * media::Picture::bytes_in(size);
  void* first = mmap(nullptr, bytes, access, MAP_SHARED | MAP_POPULATE, file.get(), 0);
  if (first == MAP_FAILED) return nullptr;
  return {static_cast<uint8_t*>(first), [bytes](uint8_t* mapped) { munmap(mapped, bytes); }};
}

media::Picture picture_in(const SlotMemory& memory, const Loan& loan) {
  return media::Picture::borrow(loan.size, memory.get() + loan.slot * media::Picture::bytes_in(loan.size));
}

}  // namespace

Result<> SlotLender::listen(Task& task) {
  const std::string path = pipe_.string() + kSocketSuffix;
  struct stat found {};
  if (lstat(path.c_str(), &found) != 0 || !listener_) {
    if (S_ISSOCK(found.st_mode)) unlink(path.c_str());  // an earlier run's
    Result<Descriptor> bound = socket_beside(pipe_, bind);
    if (!bound) return fail("no display can read this output's shared memory: {}", bound.error().message);
    require_call(::listen(bound->get(), kSlots) == 0, "cannot listen for displays");
    task.watch(bound->get());
    if (listener_) task.unwatch(listener_.get());
    listener_ = std::move(*bound);
    found = {};
  }
  struct stat pipe {};
  if (stat(pipe_.c_str(), &pipe) != 0) return {};
  const mode_t mode = (pipe.st_mode & 0444) | (pipe.st_mode & 0444) >> 1;  // To connect is to write.
  if (found.st_mode == 0 || found.st_gid != pipe.st_gid) std::ignore = lchown(path.c_str(), -1, pipe.st_gid);
  if ((found.st_mode & ACCESSPERMS) != mode) fchmodat(AT_FDCWD, path.c_str(), mode, AT_SYMLINK_NOFOLLOW);
  return {};
}

bool SlotLender::serve(Task& task, bool output_is_free) {
  take_returns(task);
  Descriptor caller(accept4(listener_.get(), nullptr, nullptr, kPrompt));
  // In a shortage of descriptors, the present reader goes on, and listen() tries again once it has left.
  if (!caller && listener_ && errno != EAGAIN) task.unwatch(std::exchange(listener_, Descriptor()).get());
  if (!caller || display_ || !output_is_free) return false;
  met_ = system_now();
  // Each display has memory of its own, which it cannot shrink under the car.
  Descriptor file(memfd_create("sidelink-pictures", MFD_CLOEXEC | MFD_ALLOW_SEALING));
  require_call(file &&
                   ftruncate(file.get(), static_cast<off_t>(kSlots * media::Picture::bytes_in(size_))) == 0 &&
                   fcntl(file.get(), F_ADD_SEALS, F_SEAL_SHRINK | F_SEAL_GROW) == 0,
               "cannot get memory for a display");
  memory_ = map_slots(file, size_, PROT_READ | PROT_WRITE);
  require_call(memory_ != nullptr, "cannot map memory for a display");
  fcntl(file.get(), F_ADD_SEALS, F_SEAL_FUTURE_WRITE);  // The driver's record is made from this memory too.
  task.watch(caller.get());
  unsent_memory_ = std::move(file);
  display_ = std::move(caller);
  return true;
}

void SlotLender::take_returns(Task& task) {
  if (!display_) return;
  for (LoanReturn back;;) {
    const ssize_t count = recv(display_.get(), &back, sizeof back, MSG_TRUNC);
    if (count < 0 && errno == EAGAIN) return;
    if (count < 0 && errno == ECONNRESET) continue;  // Its last answers follow.
    if (count != sizeof back || back.slot >= kSlots || !lent_[back.slot]) break;
    std::exchange(lent_[back.slot], {})(back.shown != 0 ? kShown : ViewTrouble::kSlowPlayer,
                                        std::clamp(back.at, Instant{}, system_now()));
  }
  task.unwatch(display_.get());
  display_ = Descriptor();
  memory_.reset();
  reserved_ = {};
  for (const Receipt& receipt : std::exchange(lent_, {}))
    if (receipt) receipt(ViewTrouble::kNoPlayer, system_now());
}

uint32_t SlotLender::slot_for(const media::Picture* picture) const {
  uint32_t free = kSlots;
  for (uint32_t slot = kSlots; slot-- > 0;) {
    if (lent_[slot]) continue;
    const std::shared_ptr<media::Picture> held = reserved_[slot].lock();
    if (held && held.get() == picture) return slot;
    if (!held) free = slot;
  }
  return free;
}

std::shared_ptr<media::Picture> SlotLender::reserve() {
  const uint32_t slot = slot_for(nullptr);
  if (!memory_ || slot == kSlots) return nullptr;
  // It keeps the memory mapped, since the display may leave meanwhile.
  const auto both = std::make_shared<std::pair<SlotMemory, media::Picture>>(
      memory_, picture_in(memory_, {.slot = slot, .size = size_}));
  std::shared_ptr<media::Picture> picture(both, &both->second);
  reserved_[slot] = picture;
  return picture;
}

void SlotLender::lend(const media::Picture& picture, Loan loan, const Receipt& receipt) {
  loan.slot = slot_for(&picture);
  if (loan.slot == kSlots) return receipt(ViewTrouble::kSlowPlayer, system_now());
  loan.size = size_;
  if (reserved_[loan.slot].expired())
    std::memcpy(picture_in(memory_, loan).bytes().data(), picture.bytes().data(), picture.bytes().size());
  loan.met = met_;
  Parcel parcel{loan};
  const int file = unsent_memory_.get();
  const cmsghdr rights{CMSG_LEN(sizeof file), SOL_SOCKET, SCM_RIGHTS};
  std::memcpy(parcel.rights.data(), &rights, sizeof rights);
  std::memcpy(&parcel.rights[CMSG_LEN(0)], &file, sizeof file);
  if (!unsent_memory_) parcel.message.msg_controllen = 0;
  if (sendmsg(display_.get(), &parcel.message, MSG_NOSIGNAL) < 0)
    return receipt(ViewTrouble::kNoPlayer, system_now());
  unsent_memory_ = Descriptor();
  lent_[loan.slot] = receipt;
}

Result<SlotBorrower> SlotBorrower::connect(const std::filesystem::path& pipe) {
  std::error_code error;
  const std::filesystem::path real = std::filesystem::canonical(pipe, error);
  if (error) return fail("{}: {}", pipe.string(), error.message());
  SlotBorrower borrower;
  borrower.asked_ = system_now();
  Result<Descriptor> car = socket_beside(real, ::connect);
  if (!car) return fail(car.error());
  borrower.car_ = std::move(*car);
  return borrower;
}

Result<std::optional<Loan>> SlotBorrower::borrow() {
  Parcel parcel;
  Loan& loan = parcel.loan;
  const ssize_t count = recvmsg(car_.get(), &parcel.message, MSG_CMSG_CLOEXEC);
  if (count < 0 && errno == EAGAIN) return std::nullopt;
  if (count <= 0) return fail("{}", memory_ ? "the car has stopped" : "the output has another reader");
  int given = -1;
  if (parcel.message.msg_controllen > 0) std::memcpy(&given, &parcel.rights[CMSG_LEN(0)], sizeof given);
  if (const Descriptor file(given); file) {
    memory_ = map_slots(file, size_ = loan.size, PROT_READ);
    if (!memory_) return fail("cannot map the output's memory: {}", last_error());
    // The two clocks differ only across time namespaces.
    if (loan.met < asked_ || loan.met > system_now()) lead_ = loan.met - asked_;
  }
  if (loan.version != Loan().version || !memory_ || loan.size != size_ || loan.slot >= kSlots)
    return fail("the car's pictures are in a form that this library does not know");
  loan.warning.back() = 0;
  if (loan.deadline != kNever) loan.deadline -= lead_;
  return loan;
}

media::Picture SlotBorrower::picture_of(const Loan& loan) const { return picture_in(memory_, loan); }

void SlotBorrower::give_back(const Loan& loan, bool shown, Instant at) const {
  const LoanReturn back{loan.slot, shown ? 1U : 0U, at + lead_};
  send(car_.get(), &back, sizeof back, MSG_NOSIGNAL);  // If the car has gone, borrow() will say so.
}

}  // namespace sidelink::node
