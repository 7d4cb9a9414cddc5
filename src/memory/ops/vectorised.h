// FERRY_VECTORISED, for the files of this folder.
#pragma once

#include "base/data/vectorised.h"
