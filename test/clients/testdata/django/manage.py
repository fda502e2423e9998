"""Django's command line, with the default settings of its MySQL backend."""
import os
import sys

from django.conf import settings
from django.core.management import execute_from_command_line

settings.configure(
    SECRET_KEY="test",
    USE_TZ=True,
    TIME_ZONE="Europe/Stockholm",
    DEFAULT_AUTO_FIELD="django.db.models.BigAutoField",
    INSTALLED_APPS=["django.contrib.auth", "django.contrib.contenttypes", "django.contrib.sessions", "shop"],
    DATABASES={
        "default": {
            "ENGINE": "django.db.backends.mysql",
            "TEST": {"NAME": os.environ["DB_NAME"]},
            **{key: os.environ["DB_" + key] for key in ("NAME", "HOST", "PORT", "USER", "PASSWORD")},
        }
    },
)
execute_from_command_line(sys.argv)
