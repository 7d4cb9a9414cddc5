# The fastest settings that we have found for the MPIs on emulated nodes. README.md says what the defaults cost.
export OMPI_MCA_osc=pt2pt OMPI_MCA_btl_tcp_{eager,rndv_eager}_limit=131072 OMPI_MCA_btl_tcp_max_send_size=262144
export UCX_TCP_{TX,RX}_SEG_SIZE=128k
