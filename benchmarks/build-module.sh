# Sourced by a tool's `run` script, with $module set to the tool's directory. Builds the tool if
# its sources changed, and sets root, JAVA_HOME and class_path.
root=${module%/*/*}
[[ -f $root/pom.xml ]] || { echo "$0 needs a source checkout" >&2; exit 1; }

# The launcher finds the JDK, and builds the nodes.
properties=$(CURRANT_JAVA_OPTIONS=-XshowSettings:properties "$root/currant" --version 2>&1) ||
  { echo "$properties" >&2; exit 1; }
JAVA_HOME=$(sed -n 's/^ *java\.home = //p' <<<"$properties")
export JAVA_HOME

stamp=$module/target/dependency/built
if [[ ! -f $stamp || -n $(find "$module"/{pom.xml,src/main} "$root"/{protocol,client,admin,testing/local-cluster,benchmarks/bench}/src/main \
  -type f -newer "$stamp" -print -quit) ]]; then
  mvn -q -B -f "$root/benchmarks/pom.xml" -pl "${module##*/}" -am -Dmaven.test.skip=true \
    -DincludeScope=runtime package \
    org.apache.maven.plugins:maven-dependency-plugin:3.11.0:copy-dependencies >&2
  touch "$stamp"
fi
class_path="$module/target/classes:$module/target/dependency/*"
