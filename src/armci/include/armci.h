/* ARMCI, the interface beneath Global Arrays, on ferry. docs/global-arrays.md says which promises it keeps.
 *
 * Types and constants have the layout and values of ARMCI-MPI's, so a Global Arrays that was built for that library
 * only needs relinking. A remote address is a pointer that ARMCI_Malloc gave this rank for the target, plus an offset.
 * Ranks are those of the world group. Calls return 0; one that cannot succeed ends the job with a message. */
#ifndef FERRY_ARMCI_H
#define FERRY_ARMCI_H

#include <mpi.h>

/* Programs test this to learn which dialect of ARMCI they have. */
#define ARMCI_MPI 3

#ifdef __cplusplus
extern "C" {
#endif
#pragma GCC visibility push(default)

typedef long armci_size_t;

/* ---- The job. MPI must be running, except for ARMCI_Init_args. Init and Finalize nest. ---- */

int ARMCI_Init(void);
int ARMCI_Init_args(int* argc, char*** argv);
int ARMCI_Init_thread(int level);
int ARMCI_Init_thread_comm(int level, MPI_Comm world);
int ARMCI_Init_mpi_comm(MPI_Comm world); /* returns 1: Global Arrays takes 0 to mean that this rank has no part */
int ARMCI_Initialized(void);
int ARMCI_Finalize(void);
void ARMCI_Cleanup(void);
void ARMCI_Error(const char* message, int code);

/* ---- Groups ---- */

typedef struct {
  MPI_Comm comm; /* Global Arrays reads this. MPI_COMM_NULL on a rank that is not a member. */
  MPI_Comm reserved_comm;
  int* members; /* world ranks */
  void* reserved;
  int rank, size; /* rank is -1 on a rank that is not a member */
} ARMCI_Group;

/* Collective over the members, whom `ranks` names by their ranks in the parent, or the default group. Others may call
 * too, and wait for nobody. */
void ARMCI_Group_create(int size, int* ranks, ARMCI_Group* group);
void ARMCI_Group_create_child(int size, int* ranks, ARMCI_Group* group, ARMCI_Group* parent);
void ARMCI_Group_free(ARMCI_Group* group);
int ARMCI_Group_rank(ARMCI_Group* group, int* rank);
void ARMCI_Group_size(ARMCI_Group* group, int* size);
void ARMCI_Group_set_default(ARMCI_Group* group);
void ARMCI_Group_get_default(ARMCI_Group* group);
void ARMCI_Group_get_world(ARMCI_Group* group);
int ARMCI_Absolute_id(ARMCI_Group* group, int group_rank);
MPI_Comm armci_group_comm(ARMCI_Group* group);

/* ---- Memory ---- */

/* Collective. `bases` gets a pointer for each member, NULL if its part is empty. Those of the caller's node can be
 * followed; the others are only names. */
int ARMCI_Malloc(void** bases, armci_size_t bytes);
int ARMCI_Malloc_group(void** bases, armci_size_t bytes, ARMCI_Group* group);
/* Collective too, but members may free their parts in different orders. The memory goes with the last part.
 * ARMCI_Free frees a group's part among the default group. */
int ARMCI_Free(void* own_base);
int ARMCI_Free_group(void* own_base, ARMCI_Group* group);
/* The same: there is only one kind of memory. */
int ARMCI_Malloc_memdev(void** bases, armci_size_t bytes, const char* device);
int ARMCI_Malloc_group_memdev(void** bases, armci_size_t bytes, ARMCI_Group* group, const char* device);
int ARMCI_Free_memdev(void* own_base);

void* ARMCI_Malloc_local(armci_size_t bytes);
int ARMCI_Free_local(void* buffer);

void ARMCI_Access_begin(void* pointer);
void ARMCI_Access_end(void* pointer);
void ARMCI_Copy(void* from, void* to, int bytes);
int ARMCI_Uses_shm(void);
int ARMCI_Uses_shm_grp(ARMCI_Group* group);
void ARMCI_Set_shm_limit(unsigned long bytes);

/* ---- Transfers ----
 *
 * A blocking call returns when its local buffer is free or filled. ARMCI_Wait marks that moment for all the calls that
 * were given a handle; those given NULL are waited for by ARMCI_WaitProc, ARMCI_WaitAll or a fence.
 * An accumulate's target need not be aligned, but each misaligned row then travels by itself. */

enum ARMCI_Acc_e { ARMCI_ACC_INT, ARMCI_ACC_LNG, ARMCI_ACC_FLT, ARMCI_ACC_DBL, ARMCI_ACC_CPL, ARMCI_ACC_DCP };

typedef struct armci_hdl_s {
  unsigned opaque[2];
} armci_hdl_t;

int ARMCI_Put(void* from, void* to, int bytes, int rank);
int ARMCI_Get(void* from, void* to, int bytes, int rank);
int ARMCI_Acc(int type, void* scale, void* from, void* to, int bytes, int rank);
int ARMCI_NbPut(void* from, void* to, int bytes, int rank, armci_hdl_t* handle);
int ARMCI_NbGet(void* from, void* to, int bytes, int rank, armci_hdl_t* handle);
int ARMCI_NbAcc(int type, void* scale, void* from, void* to, int bytes, int rank, armci_hdl_t* handle);

/* count[0] is a row in bytes; level i repeats it count[i + 1] times, stride[i] bytes apart. At most 7 levels.
 * No stride or count is negative. */
int ARMCI_PutS(void* from, int from_stride[], void* to, int to_stride[], int count[], int levels, int rank);
int ARMCI_GetS(void* from, int from_stride[], void* to, int to_stride[], int count[], int levels, int rank);
int ARMCI_AccS(int type, void* scale, void* from, int from_stride[], void* to, int to_stride[], int count[], int levels,
               int rank);
int ARMCI_NbPutS(void* from, int from_stride[], void* to, int to_stride[], int count[], int levels, int rank,
                 armci_hdl_t* handle);
int ARMCI_NbGetS(void* from, int from_stride[], void* to, int to_stride[], int count[], int levels, int rank,
                 armci_hdl_t* handle);
int ARMCI_NbAccS(int type, void* scale, void* from, int from_stride[], void* to, int to_stride[], int count[],
                 int levels, int rank, armci_hdl_t* handle);

/* The data arrives, and then the flag, with no further call on either side. */
int ARMCI_Put_flag(void* from, void* to, int bytes, int* flag, int value, int rank);
int ARMCI_PutS_flag(void* from, int from_stride[], void* to, int to_stride[], int count[], int levels, int* flag,
                    int value, int rank);

/* Local copies of a patch: into a packed buffer, and out of one. */
void armci_write_strided(void* patch, int levels, int stride[], int count[], char* packed);
void armci_read_strided(void* patch, int levels, int stride[], int count[], char* packed);

typedef struct {
  void **src_ptr_array, **dst_ptr_array;
  int bytes;         /* of each piece */
  int ptr_array_len; /* pieces */
} armci_giov_t;

int ARMCI_PutV(armci_giov_t* vectors, int count, int rank);
int ARMCI_GetV(armci_giov_t* vectors, int count, int rank);
int ARMCI_AccV(int type, void* scale, armci_giov_t* vectors, int count, int rank);
int ARMCI_NbPutV(armci_giov_t* vectors, int count, int rank, armci_hdl_t* handle);
int ARMCI_NbGetV(armci_giov_t* vectors, int count, int rank, armci_hdl_t* handle);
int ARMCI_NbAccV(int type, void* scale, armci_giov_t* vectors, int count, int rank, armci_hdl_t* handle);

int ARMCI_PutValueInt(int value, void* to, int rank);
int ARMCI_PutValueLong(long value, void* to, int rank);
int ARMCI_PutValueFloat(float value, void* to, int rank);
int ARMCI_PutValueDouble(double value, void* to, int rank);
int ARMCI_NbPutValueInt(int value, void* to, int rank, armci_hdl_t* handle);
int ARMCI_NbPutValueLong(long value, void* to, int rank, armci_hdl_t* handle);
int ARMCI_NbPutValueFloat(float value, void* to, int rank, armci_hdl_t* handle);
int ARMCI_NbPutValueDouble(double value, void* to, int rank, armci_hdl_t* handle);
int ARMCI_GetValueInt(void* from, int rank);
long ARMCI_GetValueLong(void* from, int rank);
float ARMCI_GetValueFloat(void* from, int rank);
double ARMCI_GetValueDouble(void* from, int rank);

/* ---- Completion ---- */

void ARMCI_INIT_HANDLE(armci_hdl_t* handle);
void ARMCI_SET_AGGREGATE_HANDLE(armci_hdl_t* handle); /* not needed: any handle may be given to many calls */
void ARMCI_UNSET_AGGREGATE_HANDLE(armci_hdl_t* handle);
int ARMCI_Wait(armci_hdl_t* handle);
int ARMCI_Test(armci_hdl_t* handle); /* 0 when done */
int ARMCI_WaitProc(int rank);
int ARMCI_WaitAll(void);

/* Earlier writes are visible to everyone on return. */
void ARMCI_Fence(int rank);
void ARMCI_GroupFence(ARMCI_Group* group);
void ARMCI_AllFence(void);
void ARMCI_Barrier(void);

/* ---- Atomics and mutexes ---- */

enum ARMCI_Rmw_e { ARMCI_FETCH_AND_ADD, ARMCI_FETCH_AND_ADD_LONG, ARMCI_SWAP, ARMCI_SWAP_LONG };

/* *local gets the old value. A swap stores what *local held, and ignores `add`. */
int ARMCI_Rmw(int operation, void* local, void* remote, int add, int rank);

int ARMCI_Create_mutexes(int count); /* collective; counts may differ, and may be 0 */
int ARMCI_Destroy_mutexes(void);
void ARMCI_Lock(int mutex, int rank);
void ARMCI_Unlock(int mutex, int rank); /* by the rank that locked; begins with a fence */

/* ---- Domains: the nodes, if all have equally many consecutive ranks, and otherwise single ranks ---- */

enum armci_domain_e { ARMCI_DOMAIN_SMP };
typedef int armci_domain_t;

int armci_domain_count(armci_domain_t kind);
int armci_domain_nprocs(armci_domain_t kind, int domain);
int armci_domain_id(armci_domain_t kind, int rank);
int armci_domain_my_id(armci_domain_t kind);
int armci_domain_glob_proc_id(armci_domain_t kind, int domain, int index);
int armci_domain_same_id(armci_domain_t kind, int rank);
int ARMCI_Same_node(int rank);

/* ---- Profiling: a tool may define ARMCI_X itself, and reach ours as PARMCI_X ---- */

/* clang-format off */
#define FERRY_ARMCI_JOB_CALLS(X) \
  X(Init) X(Init_args) X(Init_thread) X(Init_thread_comm) X(Init_mpi_comm) X(Initialized) X(Finalize)
#define FERRY_ARMCI_MEMORY_CALLS(X) \
  X(Malloc) X(Free) X(Malloc_memdev) X(Malloc_group_memdev) X(Free_memdev) X(Malloc_local) X(Free_local) \
  X(Access_begin) X(Access_end)
#define FERRY_ARMCI_TRANSFER_CALLS(X) \
  X(Put) X(Get) X(Acc) X(NbPut) X(NbGet) X(NbAcc) X(PutS) X(GetS) X(AccS) X(NbPutS) X(NbGetS) X(NbAccS) \
  X(Put_flag) X(PutS_flag) X(PutV) X(GetV) X(AccV) X(NbPutV) X(NbGetV) X(NbAccV) \
  X(PutValueInt) X(PutValueLong) X(PutValueFloat) X(PutValueDouble) \
  X(NbPutValueInt) X(NbPutValueLong) X(NbPutValueFloat) X(NbPutValueDouble) \
  X(GetValueInt) X(GetValueLong) X(GetValueFloat) X(GetValueDouble)
#define FERRY_ARMCI_COMPLETION_CALLS(X) X(Wait) X(Test) X(WaitProc) X(WaitAll) X(Fence) X(AllFence) X(Barrier)
#define FERRY_ARMCI_ATOMIC_CALLS(X) X(Rmw) X(Create_mutexes) X(Destroy_mutexes) X(Lock) X(Unlock)

#define FERRY_ARMCI_DECLARE(name) extern __typeof__(ARMCI_##name) PARMCI_##name;
FERRY_ARMCI_JOB_CALLS(FERRY_ARMCI_DECLARE)
FERRY_ARMCI_MEMORY_CALLS(FERRY_ARMCI_DECLARE)
FERRY_ARMCI_TRANSFER_CALLS(FERRY_ARMCI_DECLARE)
FERRY_ARMCI_COMPLETION_CALLS(FERRY_ARMCI_DECLARE)
FERRY_ARMCI_ATOMIC_CALLS(FERRY_ARMCI_DECLARE)
#undef FERRY_ARMCI_DECLARE
/* clang-format on */

#pragma GCC visibility pop
#ifdef __cplusplus
}
#endif

#include "message.h"

#endif
