"""Serves the shop's requests with SQLAlchemy's defaults: a pooled connection, and a transaction for each request."""
import json
import os
import sys
from datetime import datetime

import sqlalchemy as sa
from sqlalchemy.ext.automap import automap_base
from sqlalchemy.orm import Session, joinedload, selectinload

engine = sa.create_engine("mysql://{DB_USER}:{DB_PASSWORD}@{DB_HOST}:{DB_PORT}/{DB_NAME}".format(**os.environ))
Base = automap_base()
Base.prepare(autoload_with=engine)
Customer, Product, Order, OrderItem = (Base.classes[name] for name in ("customers", "products", "orders", "order_items"))


def list_category(session, customer, request):
    products = session.query(Product).filter_by(category_id=request["category"], is_active=1)
    products.count()
    products.options(joinedload(Product.categories)).order_by(Product.name).offset(20 * (request["page"] - 1)).limit(20).all()


def show_product(session, customer, request):
    product = session.get(Product, request["products"][0])
    str(product.categories)
    purchases = session.query(OrderItem).join(Order).filter(OrderItem.product_id == product.id, Order.customer_id == customer.id)
    session.query(purchases.exists()).scalar()


def search_products(session, customer, request):
    session.query(Product).filter(Product.name.startswith(request["text"])).order_by(Product.name).limit(10).all()


def list_orders(session, customer, request):
    orders = session.query(Order).filter_by(customer_id=customer.id)
    orders.options(selectinload(Order.order_items_collection).selectinload(OrderItem.products)).order_by(Order.id.desc()).limit(5).all()
    orders.with_entities(sa.func.sum(Order.total)).scalar()


def rename_customer(session, customer, request):
    customer.name, customer.updated_at = request["text"], datetime.now()
    session.commit()


def place_order(session, customer, request):
    products = session.query(Product).filter(Product.id.in_(request["products"])).order_by(Product.id).with_for_update().all()
    order = Order(customer_id=customer.id, total=sum(product.price for product in products), created_at=datetime.now())
    for product in products:
        product.stock = Product.stock - 1
        order.order_items_collection.append(OrderItem(product_id=product.id, price=product.price))
    session.add(order)
    session.commit()
    return order.id


for line in sys.stdin:
    request = json.loads(line)
    with Session(engine) as session:
        generated_id = globals()[request["action"]](session, session.query(Customer).filter_by(email=request["email"]).one(), request)
    print(generated_id or "", flush=True)
