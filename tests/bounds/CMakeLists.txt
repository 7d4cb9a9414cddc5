# Each script asserts what happens in a case of docs/not-promised.md.
if(FERRY_SANITIZE)
  return()
endif()

add_script_tests(bounds)
