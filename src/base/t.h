#pragma once
#include <cstdio>
#include <cstdlib>
#include <cstdarg>
#include <ctime>
#include <unistd.h>
#include <fcntl.h>
namespace ferry {
inline double wall(){timespec t;clock_gettime(CLOCK_REALTIME,&t);return t.tv_sec+t.tv_nsec*1e-9;}
inline int knob(const char*n,int d=0){const char*v=getenv(n);return v?atoi(v):d;}
#define KNOB(n,d) ([]{static const int v=::ferry::knob(n,d);return v;}())
inline void T(const char*f,...){static const int fd=getenv("XT")?open(getenv("XT"),O_WRONLY|O_CREAT|O_APPEND,0644):-1; if(fd<0)return;
 char b[256];int n=snprintf(b,sizeof b,"%.3f ",wall());va_list a;va_start(a,f);n+=vsnprintf(b+n,sizeof b-n-1,f,a);va_end(a);b[n++]='\n';(void)!write(fd,b,n);}
}
