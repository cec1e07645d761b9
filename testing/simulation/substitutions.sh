# Compiles text substitutions in the sources into a temporary directory. Sourced by the scripts
# beside it.

root=$(CDPATH='' cd -P "$(dirname "${BASH_SOURCE[0]}")/../.." && pwd)
readonly root
readonly CORE_DIRECTORY=$root/core/src/main/java/dev/currant/core

fail() {
  printf '%s: %s\n' "${0##*/}" "$1" >&2
  exit 2
}

# Sets jdk and class_path to those of the launcher, which builds the jars if necessary.
find_java() {
  local properties jar
  properties=$(CURRANT_JAVA_OPTIONS=-XshowSettings:properties "$root/currant" --version 2>&1) ||
    fail "$properties"
  jdk=$(sed -n 's/^ *java\.home = //p' <<<"$properties")
  jar=$(sed -n 's/^ *java\.class\.path = //p' <<<"$properties")
  class_path="$(dirname "${jar% }")/*"
}

# Replaces the only occurrence of $2 with $3 in the copy of file $1, which is core's unless it
# starts with "MODULE:".
substitute_text() {
  local module=core text
  [[ $1 != *:* ]] || module=${1%%:*}
  local path=$module/src/main/java/dev/currant/$module/${1#*:}
  local copy=$build_directory/source/$path
  mkdir -p "$(dirname "$copy")"
  [[ -f $copy ]] || cp "$root/$path" "$copy"
  text=$(<"$copy")
  [[ $text == *"$2"* && ${text#*"$2"} != *"$2"* ]] ||
    fail "$paragraph_name: $1 must contain this text exactly once: $2"
  printf '%s%s%s\n' "${text%%"$2"*}" "$3" "${text#*"$2"}" >"$copy"
}

# Compiles the substitutions of the paragraph that starts with "$2 $3" in file $1, and sets
# build_directory. Its classes/ must precede class_path.
compile_substitutions() {
  local paragraph_name=$3 line file='' original=''
  grep -qxF -- "$2 $3" "$1" || fail "$1 has no $2 named '$3'"
  build_directory=$temporary_directory/$paragraph_name
  while IFS= read -r line; do
    case $line in
      'file '*) file=${line#file } ;;
      '- '*) original=${line#- } ;;
      '+'*) substitute_text "$file" "$original" "${line#+}" ;;
    esac
  done < <(sed -n "/^$2 $3\$/,/^\$/p" "$1")
  find "$build_directory/source" -name '*.java' -exec \
    "$jdk/bin/javac" -proc:none -cp "$class_path" -d "$build_directory/classes" {} +
}

[[ -d $CORE_DIRECTORY ]] || fail 'it needs a source checkout'
find_java
temporary_directory=$(mktemp -d)
trap 'rm -rf "$temporary_directory"' EXIT
