/* ARMCI's messages and collectives. They travel through MPI, and all but receiving begin with a fence.
 * Roots are world ranks. A call that names no group is among all ranks, unless its comment says otherwise.
 * Ranks that meet in different collectives end the job. */
#ifndef FERRY_ARMCI_MESSAGE_H
#define FERRY_ARMCI_MESSAGE_H

#include "armci.h"

#ifdef __cplusplus
extern "C" {
#endif
#pragma GCC visibility push(default)

/* Every rank; those of the caller's domain; the first of each domain. A group other than the world has only SCOPE_ALL.
 */
enum armci_scope_e { SCOPE_ALL, SCOPE_NODE, SCOPE_MASTERS };
enum armci_type_e { ARMCI_INT, ARMCI_LONG, ARMCI_LONG_LONG, ARMCI_FLOAT, ARMCI_DOUBLE };

void armci_msg_init(int* argc, char*** argv); /* starts MPI, unless it is running */
void armci_msg_finalize(void);                /* ends it */
int armci_msg_me(void);
int armci_msg_nproc(void);
void armci_msg_abort(int code);
double armci_timer(void); /* seconds */

void armci_msg_snd(int tag, void* data, int bytes, int to);
void armci_msg_rcv(int tag, void* buffer, int capacity, int* bytes, int from);
int armci_msg_rcvany(int tag, void* buffer, int capacity, int* bytes); /* returns the sender */
/* The caller's neighbours in a binary tree over the scope; -1 where there is none. */
void armci_msg_bintree(int scope, int* root, int* up, int* left, int* right);

/* Without a group: among the default group, but among all ranks if ARMCI_AllFence has followed the last collective. */
void armci_msg_barrier(void);
void armci_msg_group_barrier(ARMCI_Group* group);
void parmci_msg_barrier(void);
void parmci_msg_group_barrier(ARMCI_Group* group);

void armci_msg_bcast(void* data, int bytes, int root);
void armci_msg_brdcst(void* data, int bytes, int root);
void armci_msg_bcast_scope(int scope, void* data, int bytes, int root);
void armci_msg_group_bcast_scope(int scope, void* data, int bytes, int root, ARMCI_Group* group);

/* Reductions in place: + * min max absmin absmax, and for integers && || & | land lor band bor and or (bitwise). */
void armci_msg_gop_scope(int scope, void* values, int count, const char* operation, int type);
/* These five are among the default group, unless the world has memory from ARMCI_Malloc and that group has none. */
void armci_msg_igop(int* values, int count, const char* operation);
void armci_msg_lgop(long* values, int count, const char* operation);
void armci_msg_llgop(long long* values, int count, const char* operation);
void armci_msg_fgop(float* values, int count, const char* operation);
void armci_msg_dgop(double* values, int count, const char* operation);

void armci_msg_group_gop_scope(int scope, void* values, int count, const char* operation, int type, ARMCI_Group* group);
void armci_msg_group_igop(int* values, int count, const char* operation, ARMCI_Group* group);
void armci_msg_group_lgop(long* values, int count, const char* operation, ARMCI_Group* group);
void armci_msg_group_llgop(long long* values, int count, const char* operation, ARMCI_Group* group);
void armci_msg_group_fgop(float* values, int count, const char* operation, ARMCI_Group* group);
void armci_msg_group_dgop(double* values, int count, const char* operation, ARMCI_Group* group);
/* ARMCI promises the result only on the scope's first rank. Here everyone gets it. */
void armci_msg_reduce(void* values, int count, const char* operation, int type);
void armci_msg_reduce_scope(int scope, void* values, int count, const char* operation, int type);

/* Everyone gets the record whose first value is the "min" or "max" among those who contribute one.
 * A NaN counts as both. These take SCOPE_ALL to mean the default group. */
void armci_msg_sel(void* record, int bytes, const char* operation, int type, int contribute);
void armci_msg_sel_scope(int scope, void* record, int bytes, const char* operation, int type, int contribute);

#pragma GCC visibility pop
#ifdef __cplusplus
}
#endif
#endif
