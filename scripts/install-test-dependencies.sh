#!/usr/bin/env bash
# Installs the programs that the tests drive, on Debian. It skips what is already installed.
set -euo pipefail
cd "$(dirname "$0")/.."

missing_packages=()
for package in mariadb-client mariadb-server sysbench python3-pymysql libmariadb-java odbc-mariadb python3-pyodbc \
  python3-django python3-mysqldb python3-alembic ruby-activerecord ruby-mysql2; do
  if [[ $(dpkg-query --show --showformat '${db:Status-Status}' "$package" 2>/dev/null) != installed ]]; then
    missing_packages+=("$package")
  fi
done
# These are often installed without the package manager.
command -v chromium >/dev/null || missing_packages+=(chromium)
compgen -G '/usr/lib/postgresql/*/bin/postgres' >/dev/null || command -v postgres >/dev/null || missing_packages+=(postgresql)
command -v javac >/dev/null || missing_packages+=(default-jdk-headless)
command -v npm >/dev/null || missing_packages+=(nodejs npm)

run_as_root() {
  if ((EUID == 0)); then "$@"; else sudo "$@"; fi
}

if ((${#missing_packages[@]} > 0)); then
  run_as_root apt-get update --quiet
  run_as_root env DEBIAN_FRONTEND=noninteractive apt-get install --quiet --yes --no-install-recommends "${missing_packages[@]}"
fi

# Debian has no MySQL. Without micromamba, the differential tests use a mysqld 8.4 on the PATH.
mysql_directory=${XDG_CACHE_HOME:-$HOME/.cache}/vinterdb/mysql
if [[ ! -x $mysql_directory/bin/mysqld ]] && command -v micromamba >/dev/null; then
  micromamba create --quiet --yes --prefix "$mysql_directory" --channel conda-forge 'mysql-server=8.4'
fi

go -C test/clients/testdata/migrate mod download

# rclone is the S3 server. Debian's is too old for that.
if ! rclone serve s3 --help 2>/dev/null | grep auth-key >/dev/null; then
  rclone_prefix=$(mktemp --directory)/rclone
  if command -v micromamba >/dev/null; then
    micromamba create --quiet --yes --prefix "$rclone_prefix" --channel conda-forge rclone
  else
    GOBIN=$rclone_prefix/bin go install github.com/rclone/rclone@v1.73.3
  fi
  run_as_root install "$rclone_prefix/bin/rclone" /usr/local/bin/rclone
  rm -r "$(dirname "$rclone_prefix")"
fi

# SeaweedFS is the object store of the tests of a limited disk. Without micromamba, put its weed on the PATH.
if ! command -v weed >/dev/null && command -v micromamba >/dev/null; then
  seaweedfs_prefix=$(mktemp --directory)/seaweedfs
  micromamba create --quiet --yes --prefix "$seaweedfs_prefix" --channel conda-forge seaweedfs
  run_as_root install "$seaweedfs_prefix/bin/weed" /usr/local/bin/weed
  rm -r "$(dirname "$seaweedfs_prefix")"
fi

cd test/clients/testdata/node
installed_lock=node_modules/.installed-lock.json
if ! cmp --silent package-lock.json "$installed_lock"; then
  npm ci --ignore-scripts --no-audit --no-fund
  cp package-lock.json "$installed_lock"
fi
