package dev.currant.transfer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import org.junit.jupiter.api.Test;

/** Bug 2344. */
class LastKeyCheckTest extends ImportFixture {
  @Test
  void lastKeyOfATruncatedPipeIsDeletedOnlyByTheRerun() throws Exception {
    mode = WriteMode.DELETE;
    node.setValue("a", "listed");
    node.setValue("b", "unlisted");
    node.setValue("c", "listed");

    assertThatIllegalArgumentException()
        .isThrownBy(() -> importRows(new LastKeyCheck(createReader("a", "b"), () -> true)))
        .withMessageContaining("'b' may be truncated");
    assertThat(getValues("a", "b", "c")).containsExactly(null, "unlisted", "listed");

    node.setValue("a", "later");
    importRows(new LastKeyCheck(createReader("a", "c"), () -> false));
    assertThat(getValues("a", "b", "c")).containsExactly("later", "unlisted", null);
  }

  @Test
  void rowBeforeASyntaxErrorIsSaved() {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> importRows(new LastKeyCheck(createReader("a1", "!"), () -> true)))
        .withMessageContaining("syntax error");
    assertThat(node.getValue("a")).isEqualTo("a1");
  }
}
