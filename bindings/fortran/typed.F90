! One module for each ferry_type. Their names are spelt out, since Make cannot see through a macro what a file defines.

module ferry_of_int32
#define ELEMENT integer(c_int32_t)
#define TYPE_CODE FERRY_INT32
#define TYPE_NAME 'int32'
#include "typed.inc"
end module

module ferry_of_int64
#define ELEMENT integer(c_int64_t)
#define TYPE_CODE FERRY_INT64
#define TYPE_NAME 'int64'
#include "typed.inc"
end module

module ferry_of_float
#define ELEMENT real(c_float)
#define TYPE_CODE FERRY_FLOAT
#define TYPE_NAME 'float'
#include "typed.inc"
end module

module ferry_of_double
#define ELEMENT real(c_double)
#define TYPE_CODE FERRY_DOUBLE
#define TYPE_NAME 'double'
#include "typed.inc"
end module

module ferry_of_complex_float
#define ELEMENT complex(c_float_complex)
#define TYPE_CODE FERRY_COMPLEX_FLOAT
#define TYPE_NAME 'complex_float'
#include "typed.inc"
end module

module ferry_of_complex_double
#define ELEMENT complex(c_double_complex)
#define TYPE_CODE FERRY_COMPLEX_DOUBLE
#define TYPE_NAME 'complex_double'
#include "typed.inc"
end module
