# Each script tells the story of a mended bug, on an installed ferry and real processes. README.md explains.
if(FERRY_SANITIZE)
  return()
endif()

add_script_tests(stories)
set_tests_properties(stories.outage_stops_fences_of_large_job PROPERTIES PROCESSORS 8)
