// Writes the few eBPF instructions that the relay's program needs. The relay makes that program as it starts,
// so its build needs no compiler for BPF, and it links no loader.
#pragma once

#include <linux/bpf.h>

#include <map>
#include <string_view>
#include <vector>

#include "base/descriptor.h"

namespace sidelink::node::xdp {

class Assembler {
 public:
  // A call takes its arguments from the first five after kResult, and spoils them all.
  enum Register : uint8_t { kResult, kR1, kR2, kR3, kR4, kR5, kR6, kR7, kR8, kR9, kStack };
  using Label = std::string_view;

  // An operand is a register or a constant. `operation` is one such as BPF_ADD, and `test` such as BPF_JEQ.
  void compute(uint8_t operation, Register to, auto operand) { add(BPF_ALU64 | operation, to, operand); }
  void compute32(uint8_t operation, Register to, auto operand) { add(BPF_ALU | operation, to, operand); }
  void move(Register to, auto operand) { compute(BPF_MOV, to, operand); }
  void point(Register to, Register base, int offset) {
    move(to, base);
    compute(BPF_ADD, to, offset);
  }
  void name_map(Register to, const Descriptor& map) {
    code_.push_back({BPF_LD | BPF_DW, to, BPF_PSEUDO_MAP_FD, 0, map.get()});
    code_.push_back({});
  }

  template <typename T>
  void load(Register to, Register base, int offset) {
    code_.push_back({BPF_LDX | BPF_MEM | size_of<T>(), to, base, static_cast<int16_t>(offset)});
  }
  template <typename T>
  void load_big_endian(Register to, Register base, int offset) {
    load<T>(to, base, offset);
    add(BPF_ALU | BPF_END | BPF_TO_BE, to, int{8 * sizeof(T)});
  }
  template <typename T>
  void store(Register base, int offset, Register value) {
    code_.push_back({BPF_STX | BPF_MEM | size_of<T>(), base, value, static_cast<int16_t>(offset)});
  }

  // Jumps go forward only.
  void jump_if(Register left, uint8_t test, auto right, Label label) {
    jumps_.emplace(label, code_.size());
    add(BPF_JMP | test, left, right);
  }
  void jump(Label label) { jump_if(kResult, BPF_JA, 0, label); }
  void place(Label label) {
    for (auto jump = jumps_.extract(label); jump; jump = jumps_.extract(label))
      code_[jump.mapped()].off = static_cast<int16_t>(code_.size() - jump.mapped() - 1);
  }
  void call(bpf_func_id helper) { add(BPF_JMP | BPF_CALL, kResult, int{helper}); }
  void exit() { add(BPF_JMP | BPF_EXIT, kResult, 0); }

  const std::vector<bpf_insn>& code() const { return code_; }

 private:
  template <typename T>
  static constexpr uint8_t size_of() {
    return sizeof(T) == 1 ? BPF_B : sizeof(T) == 2 ? BPF_H : sizeof(T) == 4 ? BPF_W : BPF_DW;
  }
  void add(uint8_t code, Register to, Register from) {
    code_.push_back({static_cast<uint8_t>(code | BPF_X), to, from});
  }
  void add(uint8_t code, Register to, int constant) { code_.push_back({code, to, 0, 0, constant}); }

  std::vector<bpf_insn> code_;
  std::multimap<Label, size_t> jumps_;
};

}  // namespace sidelink::node::xdp
