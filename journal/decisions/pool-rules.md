# The pool in six rules
