! ferry_put_signal for arrays of ELEMENT, under the name SPECIFIC.
  subroutine SPECIFIC(to, values, signal, value, op, within, stat)
    type(ferry_address), intent(in) :: to, signal
    ELEMENT, intent(in) :: values(..)
    integer(c_int64_t), intent(in) :: value
    integer, intent(in), optional :: op, within(:)
    integer, intent(out), optional :: stat
    ELEMENT, parameter :: sample = 0
    interface  ! It is in sections.cpp.
      subroutine c_section(to, values, elements, signal, value, op, within, stat) &
          bind(c, name='ferry_fortran_put_signal_'//TYPE_NAME)
        import
        type(ferry_address), intent(in) :: to, signal
        ELEMENT, intent(in) :: values(..)
        integer(c_int64_t), value :: elements, value
        integer(c_int), intent(in), optional :: op, within(:)
        integer(c_int), intent(out), optional :: stat
      end subroutine
    end interface
    call c_section(to, values, count_of(values, storage_size(sample)/8), signal, value, op, within, stat)
  end subroutine
#undef SPECIFIC
#undef ELEMENT
#undef TYPE_NAME
