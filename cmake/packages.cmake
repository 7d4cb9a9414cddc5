# The targets `package`, for a Debian package, and `package_source`, for an archive of the source.
set(CPACK_PACKAGE_DESCRIPTION_SUMMARY "One-sided remote memory that survives the loss of a node")
set(CPACK_PACKAGE_DESCRIPTION "The ranks of a parallel program put, get and accumulate into each other's memory,
which is mirrored on a second node. For C, C++, Fortran and Python.")
set(CPACK_PACKAGE_CONTACT "The maintainers of ferry" CACHE STRING "The Debian package's maintainer, as NAME <ADDRESS>")

set(CPACK_GENERATOR DEB)
set(CPACK_STRIP_FILES ON)
# Without the component armci, which belongs to one MPI: a cluster's is seldom Debian's.
set(CPACK_INSTALL_CMAKE_PROJECTS ${PROJECT_BINARY_DIR} ferry Unspecified /)
set(CPACK_DEBIAN_FILE_NAME DEB-DEFAULT)
set(CPACK_DEBIAN_PACKAGE_SECTION science)
set(CPACK_DEBIAN_PACKAGE_SHLIBDEPS ON)
set(CPACK_DEBIAN_PACKAGE_RECOMMENDS "python3-numpy, pkgconf")
set(CPACK_DEBIAN_PACKAGE_SUGGESTS "etcd-server, gfortran, python3-scipy, python3-zarr, python3-h5py")

set(CPACK_SOURCE_GENERATOR TGZ)
set(CPACK_SOURCE_PACKAGE_FILE_NAME ferry-${PROJECT_VERSION})
set(CPACK_VERBATIM_VARIABLES ON)
string(REGEX REPLACE "[][+.*?^$()|]" "\\\\\\0" root "${PROJECT_SOURCE_DIR}")
set(CPACK_SOURCE_IGNORE_FILES "^${root}/(\\.git|build[^/]*|stage)(/|$)" /__pycache__/ /_CPack_Packages/)
include(CPack)
