# add_script_tests(SUITE): each script in the current folder is a test. It runs on an installed ferry, and skips with 77.
function(add_script_tests suite)
  set(prefix ${CMAKE_CURRENT_BINARY_DIR}/prefix)
  add_test(NAME ${suite}.install COMMAND ${CMAKE_COMMAND} --install ${PROJECT_BINARY_DIR} --prefix ${prefix})
  set_tests_properties(${suite}.install PROPERTIES FIXTURES_SETUP installed_for_${suite})

  set(installed PATH=path_list_prepend:${prefix}/bin PKG_CONFIG_PATH=set:${prefix}/lib/pkgconfig
                LD_LIBRARY_PATH=set:${prefix}/lib PYTHONPATH=set:${prefix}/lib/python3/dist-packages)
  file(GLOB scripts CONFIGURE_DEPENDS *.sh)
  foreach(script ${scripts})
    get_filename_component(name ${script} NAME_WE)
    add_test(NAME ${suite}.${name} COMMAND ${script})
    set_tests_properties(${suite}.${name} PROPERTIES ENVIRONMENT_MODIFICATION "${installed}" SKIP_RETURN_CODE 77
                                                     FIXTURES_REQUIRED installed_for_${suite} TIMEOUT 300)
  endforeach()
endfunction()
