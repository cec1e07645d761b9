package example;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.currant.client.BatchResult;
import dev.currant.client.CurrantClient;
import dev.currant.client.CurrantException;
import dev.currant.client.Expiry;
import dev.currant.client.ReadResult;
import dev.currant.client.RequestOptions;
import dev.currant.client.Session;
import dev.currant.client.Update;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;

/** The service of docs/catalog-guide.md. An instance serves one web request. */
public final class Catalog {
  enum Purchase {
    SOLD,
    SOLD_OUT,
    RETRY,
    UNKNOWN
  }

  private final Session session;

  Catalog(CurrantClient client, String cookie) {
    session = client.createSession();
    if (cookie != null) {
      try {
        session.importToken(cookie);
      } catch (IllegalArgumentException exception) {
        // The cookie is malformed or from another cluster, so the session starts empty.
      }
    }
  }

  String exportCookie() {
    return session.exportToken();
  }

  void addItem(String id, String price, long stock) {
    Map<String, String> fields =
        Map.of("price", price, "stock", Long.toString(stock), "seller", "active");
    session.update("item:{" + id + "}", Update.setFields(fields));
  }

  void setPrice(String id, String price) {
    session.update("item:{" + id + "}", Update.setFields(Map.of("price", price)));
  }

  void restockItem(String id, long quantity) {
    session.update("item:{" + id + "}", Update.incrementField("stock", quantity));
  }

  List<String> readPage(List<String> ids, double confidence) {
    List<String> keys = new ArrayList<>();
    ids.forEach(id -> keys.addAll(List.of("item:{" + id + "}", "sale:{" + id + "}")));
    BatchResult batch = session.getBatch(keys, RequestOptions.DEFAULT.withConfidence(confidence));

    List<String> lines = new ArrayList<>();
    for (int index = 0; index < keys.size(); index += 2) {
      if (batch.getError(index) != null || batch.getError(index + 1) != null) {
        lines.add("unavailable");
        continue;
      }
      Map<String, String> item = batch.getResult(index).getFields();
      String salePrice = batch.getResult(index + 1).getValueAsString();
      String price = salePrice != null ? salePrice : item.get("price");
      lines.add(item.isEmpty() ? "not found" : price + " (" + item.get("stock") + " left)");
    }
    return lines;
  }

  Purchase buyUnits(String id, int quantity) {
    if (quantity < 1) {
      throw new IllegalArgumentException("quantity must be positive: " + quantity);
    }
    try {
      session.update(
          "item:{" + id + "}", Update.incrementField("stock", -quantity, 0, Long.MAX_VALUE));
      return Purchase.SOLD;
    } catch (CurrantException exception) {
      return switch (exception.getCode()) {
        case CONFLICT -> Purchase.SOLD_OUT;
        case BUSY, UNAVAILABLE -> Purchase.RETRY;
        case UNKNOWN -> Purchase.UNKNOWN;
        default -> throw exception;
      };
    }
  }

  void startSale(String id, String price, Instant end) {
    session.set("sale:{" + id + "}", price, Expiry.createAbsolute(end));
  }

  boolean applyFeedEvent(String id, long sequence, String description) {
    Update<Boolean> update =
        description == null
            ? Update.deleteWithSequence(sequence)
            : Update.setWithSequence(sequence, description.getBytes(UTF_8), Expiry.NEVER);
    try {
      return session.update("description:{" + id + "}", update).value();
    } catch (CurrantException.ConflictException exception) {
      return false; // This event or a later one has been applied.
    }
  }

  void editDocument(String key, UnaryOperator<String> edit) {
    while (true) {
      ReadResult current = session.get(key, RequestOptions.DEFAULT.withConfidence(1));
      byte[] edited = edit.apply(current.getValueAsString()).getBytes(UTF_8);
      try {
        session.update(key, Update.setIfVersion(current.getVersion(), edited, Expiry.NEVER));
        return;
      } catch (CurrantException.ConflictException exception) {
        // The key has a newer version, so read it again.
      }
    }
  }

  /** Takes the address of a node of a local cluster. */
  public static void main(String[] arguments) {
    try (CurrantClient client = CurrantClient.connect(arguments[0])) {
      Catalog first = new Catalog(client, null);
      first.addItem("lamp", "24.99", 1);
      first.restockItem("lamp", 2);
      first.setPrice("lamp", "19.99");
      System.out.println(
          "purchases: " + List.of(first.buyUnits("lamp", 2), first.buyUnits("lamp", 2)));

      Catalog next = new Catalog(client, first.exportCookie());
      next.startSale("lamp", "9.99", Instant.now().plusSeconds(3600));
      System.out.println("in the sale: " + next.readPage(List.of("lamp", "sofa"), 0.999));
      next.startSale("lamp", "9.99", Instant.now().minusSeconds(1));
      System.out.println("after it: " + next.readPage(List.of("lamp"), 1));

      System.out.println(
          "feed: "
              + List.of(
                  next.applyFeedEvent("lamp", 2, null), next.applyFeedEvent("lamp", 1, "Old")));
      next.editDocument("tags:{lamp}", tags -> tags == null ? "new" : tags + ",new");
      System.out.println("tags: " + next.session.get("tags:{lamp}").getValueAsString());
    }
  }
}
