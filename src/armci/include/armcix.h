/* The extensions that ARMCI-MPI added to ARMCI. */
#ifndef FERRY_ARMCIX_H
#define FERRY_ARMCIX_H

#include "armci.h"

#ifdef __cplusplus
extern "C" {
#endif
#pragma GCC visibility push(default)

/* Collective over the parent, like MPI_Comm_split and MPI_Comm_dup. */
int ARMCIX_Group_split(ARMCI_Group* parent, int color, int key, ARMCI_Group* group);
int ARMCIX_Group_dup(ARMCI_Group* parent, ARMCI_Group* group);

/* Any number of sets of mutexes. Creating and destroying one is collective over its group. */
typedef struct armcix_mutex_hdl_s* armcix_mutex_hdl_t;
armcix_mutex_hdl_t ARMCIX_Create_mutexes_hdl(int count, ARMCI_Group* group);
int ARMCIX_Destroy_mutexes_hdl(armcix_mutex_hdl_t set);
void ARMCIX_Lock_hdl(armcix_mutex_hdl_t set, int mutex, int rank);
int ARMCIX_Trylock_hdl(armcix_mutex_hdl_t set, int mutex, int rank); /* 0 if it was taken */
void ARMCIX_Unlock_hdl(armcix_mutex_hdl_t set, int mutex, int rank);

void ARMCIX_Progress(void); /* not needed: the agents make progress */

#pragma GCC visibility pop
#ifdef __cplusplus
}
#endif
#endif
