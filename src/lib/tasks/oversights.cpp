#include "lib/tasks/oversights.h"

namespace ferry {

[[gnu::tls_model("initial-exec")]] constinit thread_local Oversights Oversights::mine_;

}  // namespace ferry
