"""Decides whether an object may load as an instance of another class."""

import sys

from seqmail._instances import has_default_pickling
from seqmail._subclasses import has_user_pickling
from seqmail._user_code import is_user_class

REGISTRY_REMEDY = (
    "Its library loads it into another registry. Make yours the library's default in the script, "
    "as pint.set_application_registry(registry) does"
)


def may_change_type(value_type: type) -> bool:
    """A class's own `__reduce__` decides, as that of an iterator does."""
    if is_user_class(value_type):
        return has_user_pickling(value_type)
    return not has_default_pickling(value_type)


def is_generated_class(value_type: type) -> bool:
    """Whether a library has created it at run time, so that its name refers to another class."""
    named_class = getattr(sys.modules.get(value_type.__module__), value_type.__qualname__, None)
    return named_class not in (None, value_type) and not is_user_class(value_type)


def is_other_registry(live_type: type, loaded_type: type) -> bool:
    """Instances of two classes that a library has generated under one name do not mix."""
    is_namesake = live_type != loaded_type and live_type.__name__ == loaded_type.__name__
    return is_namesake and is_generated_class(live_type) and is_generated_class(loaded_type)
