// Lets Ctrl-C end a wait of Python's main thread. The wait gives a timeout, after which its caller may wait again. But
// the program never sees that, since Python raises KeyboardInterrupt as soon as the call returns.
#pragma once

#include <utility>

namespace ferry {

// Marks a call whose waits may be ended so.
class CtrlC {
 public:
  // As in ferry_hear_ctrl_c.
  struct Interpreter {
    int (*would_raise)();
    int (*take)();
    void (*give_back)();
  };
  static void set_for_thread(Interpreter interpreter) { interpreter_ = interpreter; }

  CtrlC() : outer_(std::exchange(is_heeded_, interpreter_.take != nullptr)) {}
  CtrlC(const CtrlC&) = delete;
  CtrlC& operator=(const CtrlC&) = delete;
  ~CtrlC() { is_heeded_ = outer_; }

  static bool is_heeded() { return is_heeded_; }
  // It waits for the interpreter's lock, so the caller must hold none.
  static bool has_come() {
    if (interpreter_.would_raise() == 0 || interpreter_.take() == 0) return false;
    interpreter_.give_back();
    return true;
  }

 private:
  [[gnu::tls_model("initial-exec")]] static inline constinit thread_local Interpreter interpreter_{};
  [[gnu::tls_model("initial-exec")]] static inline constinit thread_local bool is_heeded_ = false;
  bool outer_;
};

}  // namespace ferry
